package io.tidemark.store.embedded;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.files.ReachFile;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreFolderTest {
  private static final Table NOTES = Table.of("notes", Table.Layout.LARGE);
  private static final Bytes KEY = Bytes.utf8("key");
  private static final int RECORD_HEADER_BYTES = 7;

  @TempDir Path temp;
  private Path folder;

  @BeforeEach
  void commitARow() {
    folder = temp.resolve("data");
    try (EmbeddedStore store = EmbeddedStore.open(folder, NOTES)) {
      store.put(NOTES, KEY, KEY);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"incoming", "pinned"})
  void theProgramsOwnFoldersAreLeftAlone(String name) throws IOException {
    Path own = Files.writeString(Files.createDirectory(folder.resolve(name)).resolve("a"), "mine");
    assertHasTheRow();
    assertThat(own).hasContent("mine");
  }

  /** As after a crash while an opening is taken back, or while it goes back to a checked list. */
  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST-", "CURRENT"})
  void aFileThatOnlyAnUnfinishedOpeningHasIsPutBack(String missing) throws IOException {
    Path database = folder.resolve("db");
    List<Path> files = Trees.list(database).stream().filter(Files::isRegularFile).toList();
    Path links =
        Files.createDirectory(database.resolve("opening-" + ReachFile.read(database).sequence()));
    for (Path file : files) {
      Files.createLink(links.resolve(file.getFileName()), file);
      if (file.getFileName().toString().startsWith(missing)) {
        Files.delete(file);
      }
    }

    assertHasTheRow();
  }

  /** A link to itself gives an error wherever a bad sector in the folder would. */
  @Test
  void aRecordOfTheLastCommitThatCannotBeExaminedIsNotTakenForNone() throws IOException {
    Path record = folder.resolve("tidemark.committed");
    Files.delete(record);
    Files.createSymbolicLink(record, record);

    assertThatThrownBy(() -> EmbeddedStore.open(folder, NOTES).close())
        .isInstanceOf(EngineException.class);
  }

  /** A commit does not sync the folder, so a power cut may give a name back to its former file. */
  @Test
  void theLastCommitIsGuardedAfterAPowerCut() throws IOException {
    Path record = folder.resolve("tidemark.committed");
    Path older = temp.resolve("older");
    try (var twin = EmbeddedStore.open(older, NOTES)) {
      twin.put(NOTES, KEY, KEY);
    }
    EmbeddedStore.open(older, NOTES).close();
    Path synced;
    try (var store = EmbeddedStore.open(folder, NOTES)) {
      synced = Files.createLink(temp.resolve("synced"), record);
      store.delete(NOTES, KEY);
    }
    Files.write(older.resolve("tidemark.committed"), Files.readAllBytes(synced));

    assertThatThrownBy(() -> EmbeddedStore.open(older, NOTES).close())
        .hasMessageContaining("was committed");
  }

  @Test
  void aFolderThatIsOpenIsRefusedUnderAnyName() throws IOException {
    Path link = Files.createSymbolicLink(temp.resolve("link"), folder);
    try (EmbeddedStore store = EmbeddedStore.open(folder, NOTES)) {
      for (Path name : List.of(link, folder.resolve("."), folder)) {
        assertThatThrownBy(() -> EmbeddedStore.open(name, NOTES).close())
            .hasMessageContaining("already open");
      }
      store.put(NOTES, KEY, KEY);
    }
    assertHasTheRow();
  }

  /** Closing any descriptor of a file ends all of the process's locks on it. */
  @Test
  void aRefusedOpeningLeavesTheFolderLockedForOtherProcesses() throws Exception {
    try (var _ = EmbeddedStore.open(folder, NOTES)) {
      assertThatThrownBy(() -> EmbeddedStore.open(folder, NOTES).close())
          .hasMessageContaining("already open");

      var other = OtherProgram.start(Opener.class, folder);
      assertThat(other.inputReader().readAllAsString()).contains("is open in another process");
    }
  }

  static final class Opener {
    private Opener() {}

    static void main(String[] arguments) {
      StoreFolder.open(Path.of(arguments[0])).close();
    }
  }

  /** Compactions add their records at any time, so each of the last records is damaged in turn. */
  @Test
  void aFlippedBitInTheListOfFilesLosesNoCommitInSilence() throws IOException {
    int refusals = 0;
    for (int fromTheEnd = 1; fromTheEnd <= 8; fromTheEnd++) {
      Path database = folder.resolve("db");
      Path manifest = database.resolve(Files.readString(database.resolve("CURRENT")).strip());
      byte[] sound = Files.readAllBytes(manifest);
      Files.write(manifest, withAWrongLength(sound, fromTheEnd));
      List<Path> files = MoreFiles.listFiles(database);

      try {
        EmbeddedStore.open(folder, NOTES).close();
      } catch (EngineException e) {
        refusals++;
        assertThat(e.kind()).isEqualTo(EngineException.Kind.DAMAGED);
        assertThat(MoreFiles.listFiles(database)).containsExactlyInAnyOrderElementsOf(files);
        Files.write(manifest, sound);
      }

      assertHasTheRow();
      MoreFiles.deleteRecursively(folder);
      commitARow();
    }
    assertThat(refusals).isPositive();
  }

  private static byte[] withAWrongLength(byte[] manifest, int recordFromTheEnd) {
    ByteBuffer bytes = ByteBuffer.wrap(manifest).order(LITTLE_ENDIAN);
    List<Integer> starts = new ArrayList<>();
    for (int at = 0; at < bytes.limit(); at += RECORD_HEADER_BYTES + bytes.getChar(at + 4)) {
      starts.add(at);
    }
    byte[] flipped = manifest.clone();
    flipped[starts.get(starts.size() - recordFromTheEnd) + 5] ^= 0x40;
    return flipped;
  }

  @Test
  void aStoreWhoseDatabaseIsGoneDoesNotOpenEmpty() throws IOException {
    MoreFiles.deleteRecursively(folder.resolve("db"));
    assertThatThrownBy(() -> EmbeddedStore.open(folder, NOTES).close())
        .isInstanceOf(EngineException.class);
  }

  @Test
  void anInterruptedThreadCanRollBackCommitAndClose() {
    Bytes undone = Bytes.utf8("undone");
    try (EmbeddedStore store = EmbeddedStore.open(folder, NOTES)) {
      store.put(NOTES, KEY, undone);
      Thread.currentThread().interrupt();
      store.rollback();
      store.put(NOTES, undone, KEY);
      store.commit();
      store.delete(NOTES, undone);
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
    assertHasTheRow();
  }

  @Test
  void aRollbackThatCouldNotWriteKeepsNoLaterOneFromUndoing() throws IOException {
    try (EmbeddedStore store = EmbeddedStore.open(folder, NOTES)) {
      Files.delete(folder.resolve("tidemark.committed"));
      Path obstacle = Files.createDirectory(folder.resolve("tidemark.committed"));
      assertThatThrownBy(store::rollback).isInstanceOf(EngineException.class);
      Files.delete(obstacle);
      store.delete(NOTES, KEY);
      store.rollback();
    }
    assertHasTheRow();
  }

  private void assertHasTheRow() {
    try (EmbeddedStore store = EmbeddedStore.open(folder, NOTES)) {
      assertThat(store.get(NOTES, KEY)).isEqualTo(KEY);
    }
  }
}
