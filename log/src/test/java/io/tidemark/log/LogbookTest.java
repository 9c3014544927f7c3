package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.log.disk.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogbookTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @AutoClose
  private final SegmentedLog files =
      SegmentedLog.open(new SimulatedDisk(random), LogOptions.DEFAULT, random, 0);

  private final Log log = files.log();

  @TempDir Path root;

  @Test
  void onlyWhatIsCommittedAndSyncedOnAConfirmedDiskIsHeld() {
    append(1);
    append(1);
    log.release(1);
    files.writer().step();
    assertThat(Logbook.heldIn(log)).isEmpty();

    log.saveVote(log.vote().trusted());
    files.writer().step();
    assertThat(Logbook.heldIn(log)).contains(new TxId(1, 1));

    append(1);
    log.release(3);
    assertThat(Logbook.heldIn(log)).contains(new TxId(1, 2));
  }

  @Test
  void theNextProcessFindsTheHighestCommitThatWasNoted() {
    Logbook logbook = open();
    logbook.note(new TxId(1, 1));
    assertThat(open().held().ifSound()).contains(new TxId(1, 1));

    logbook.note(new TxId(1, 5));
    logbook.note(new TxId(1, 1));
    assertThat(open().held().ifSound()).contains(new TxId(1, 5));
  }

  @Test
  void aFolderThatCannotBeMadeOrGoesMissingCostsOnlyTheNotesMeanwhile() throws IOException {
    Path folder = Files.createFile(root.resolve("books"));
    Logbook logbook = open();
    logbook.note(new TxId(1, 1));
    assertThat(open().isBlank()).isTrue();

    Files.delete(folder);
    logbook.note(new TxId(1, 1));
    Files.delete(folder.resolve("a"));
    logbook.note(new TxId(1, 2));
    logbook.note(new TxId(1, 2));
    assertThat(open().isBlank()).isFalse();
  }

  /** No permission stops the user root, so the refusals are played. */
  @Test
  void oneThatCannotBeWrittenStillShowsThatALogIsOld() {
    open().note(new TxId(1, 5));
    var folder = new FileDisk(root.resolve("books"));
    InvocationHandler refusing =
        (_, method, arguments) -> {
          if (!Set.of("list", "openToRead").contains(method.getName())) {
            throw new UncheckedIOException(new IOException("Read-only file system"));
          }
          return method.invoke(folder, arguments);
        };
    var readOnly =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, refusing);

    assertThat(new Logbook(() -> readOnly, "a").held().ifSound()).contains(new TxId(1, 5));
    try (Disk.File file = folder.openToRead("a")) {
      assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(1)))
          .isInstanceOf(NonWritableChannelException.class);
    }
  }

  private Logbook open() {
    return new Logbook(() -> new FileDisk(root.resolve("books")), "a");
  }

  private void append(long term) {
    log.append(new Entry(term, log.last().seqno() + 1, 1, Entry.Kind.DATA, new byte[1]));
  }
}
