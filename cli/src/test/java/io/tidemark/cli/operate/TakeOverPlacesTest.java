package io.tidemark.cli.operate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchIOException;

import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.server.archive.Heir;
import io.tidemark.server.archive.Restorer;
import io.tidemark.server.archive.Succession;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.provenance.Signers;
import io.tidemark.server.transfer.Restoration;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which archives a take-over reads, and in which it is recorded. */
class TakeOverPlacesTest {
  @Test
  void aFolderThatKnowsNoOldArchiveTakesNothingOverInSilence(@TempDir Path temp)
      throws IOException {
    var init = new InitCommand();
    init.folder = temp.resolve("c");
    init.archive = temp.resolve("archive").toUri();
    init.regions = List.of("a=a.invalid");
    init.call();
    Path file = temp.resolve("c/a-1/node.toml");
    var config = ConfigFile.read(file);
    var order = new Restorer.Order(null, true, true, false, null, false);
    var restorer = Restorer.of(order, file, config.withHistory(7, config.archive()), _ -> {});

    assertThatIOException()
        .isThrownBy(() -> restorer.survey(Signers.UNKNOWN))
        .withMessageContaining("--old-archive-lost");
  }

  @Test
  void aSuccessorThatNeverRanInItsOwnArchiveBarsNoLaterTakeOver(@TempDir Path temp)
      throws IOException {
    begin(temp, "A");
    Path abandoned = takeOver(temp, "first", "A", "B");

    takeOver(temp, "second", "A", "C");

    assertThatIOException()
        .as("the take-over of the first successor's archive")
        .isThrownBy(() -> successionAt(temp, "B", abandoned).requireMayTakeOver())
        .withMessageContaining("has moved to " + place(temp, "C"));
  }

  @Test
  void aSuccessorWhoseArchiveIsDeclaredLostBarsNoLaterTakeOver(@TempDir Path temp)
      throws IOException {
    begin(temp, "A");
    takeOver(temp, "first", "A", "B");
    Files.move(temp.resolve("B"), temp.resolve("lost"));

    assertThatIOException()
        .isThrownBy(() -> takeOver(temp, "unaware", "A", "C"))
        .withMessageContaining("--old-archive-lost");
    assertThat(catchIOException(() -> takeOver(temp, "second", "A", "C", true)))
        .as("the refusal")
        .isNull();
  }

  @Test
  void aMirrorDoesNotStandInForAnArchiveThatCannotBeRead(@TempDir Path temp) throws IOException {
    begin(temp, "A", "M");
    Files.move(temp.resolve("A"), temp.resolve("unmounted"));

    assertThatIOException()
        .isThrownBy(() -> takeOver(temp, "unaware", "M", "A"))
        .withMessageContaining("--old-archive-lost");
    assertThat(temp.resolve("A")).doesNotExist();
    takeOver(temp, "aware", "M", "C", true);
  }

  @Test
  void thePlaceThatAMoveLeftIsTakenOverOnceTheNewPlaceIsDeclaredLost(@TempDir Path temp)
      throws IOException {
    begin(temp, "A");
    successionAt(temp, "A", temp.resolve("old/a-1/node.toml")).leaveFor(place(temp, "lost"));

    assertThatIOException()
        .isThrownBy(() -> takeOver(temp, "unaware", "A", "C"))
        .withMessageContaining("--old-archive-lost");
    takeOver(temp, "aware", "A", "C", true);
  }

  @Test
  void aRestoreThatIsRunAgainMustReachTheArchiveOfItsFirstRun(@TempDir Path temp)
      throws IOException {
    begin(temp, "A");
    Path file = takeOver(temp, "first", "A", "B");
    Files.move(temp.resolve("B"), temp.resolve("unmounted"));

    assertThatIOException()
        .isThrownBy(
            () ->
                restore(file, new Restorer.Order(place(temp, "A"), true, true, false, null, false)))
        .withMessageContaining("restored into before");
  }

  @Test
  void aRehearsalsArchiveIsNeitherTakenOverNorAskedInPlaceOfProductions(@TempDir Path temp)
      throws IOException {
    begin(temp, "A");
    Path trial = folderFrom(temp, "old", "trial", "R");
    restore(trial, new Restorer.Order(place(temp, "A"), false, false, false, null, false));

    assertThatIOException()
        .isThrownBy(() -> takeOver(temp, "real", "A", "R"))
        .withMessageContaining("archive of a rehearsal");
    Path ofTrial = folderFrom(temp, "trial", "astray", "R");
    assertThatIOException()
        .isThrownBy(
            () -> restore(ofTrial, new Restorer.Order(null, true, true, false, null, false)))
        .withMessageContaining("never took over");
  }

  @Test
  void aMirrorThatWasRestoredFromCanBeTakenOverLater(@TempDir Path temp) throws IOException {
    begin(temp, "A", "M");
    takeOver(temp, "first", "M", "A");

    Path second = takeOver(temp, "second", "M", "M");

    long firstTerm = ConfigFile.read(second).incarnation();
    assertThat(successionAt(temp, "M", second).isRecorded(firstTerm)).isTrue();
  }

  /** Makes the folder of a cluster with its archive in the first place, and a record in each. */
  private static void begin(Path temp, String... places) throws IOException {
    var init = new InitCommand();
    init.folder = temp.resolve("old");
    init.archive = place(temp, places[0]);
    init.regions = List.of("a=a.invalid");
    init.call();
    for (String name : places) {
      Files.createDirectories(temp.resolve(name).resolve(clusterIn(temp)));
      successionAt(temp, name, temp.resolve("old/a-1/node.toml")).declareReal(0);
    }
  }

  /** Does a restore's work on the archives, and returns its node's configuration. */
  private static Path takeOver(Path temp, String folder, String source, String own)
      throws IOException {
    return takeOver(temp, folder, source, own, false);
  }

  private static Path takeOver(
      Path temp, String folder, String source, String own, boolean isOldArchiveLost)
      throws IOException {
    Path file = folderFrom(temp, "old", folder, own);
    restore(
        file, new Restorer.Order(place(temp, source), true, true, isOldArchiveLost, null, false));
    return file;
  }

  private static Path folderFrom(Path temp, String parent, String folder, String own)
      throws IOException {
    var init = new InitCommand();
    init.folder = temp.resolve(folder);
    init.from = temp.resolve(parent);
    init.archive = place(temp, own);
    init.call();
    return temp.resolve(folder).resolve("a-1/node.toml");
  }

  private static void restore(Path file, Restorer.Order order) throws IOException {
    NodeConfig config = ConfigFile.read(file);
    var restorer = Restorer.of(order, file, config, _ -> {});
    restorer.survey(Signers.UNKNOWN);
    TermHistory terms = TermHistory.EMPTY.with(1, 1);
    var mark = new TxId(config.incarnation(), 2);
    restorer.settle(
        new Restoration.Point(new TxId(1, 1), terms, 0),
        new LogPosition(mark, 0, terms.afterGap(TermHistory.Gap.RESTORE, mark.term(), 2)));
  }

  private static Succession successionAt(Path temp, String name, Path configFile)
      throws IOException {
    NodeConfig config = ConfigFile.read(configFile);
    return Succession.of(
        Heir.of(config, requireNonNull(config.archive())).places().open(place(temp, name)));
  }

  private static String clusterIn(Path temp) throws IOException {
    return ConfigFile.read(temp.resolve("old/a-1/node.toml")).cluster();
  }

  private static URI place(Path temp, String name) {
    return URI.create("file://" + temp.resolve(name));
  }
}
