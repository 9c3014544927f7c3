package io.tidemark.system.operate;

import static com.google.common.primitives.Bytes.indexOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.client.Feed;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.LocalCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node has lost the same rows of its state, and the logs no longer hold them. */
class ArchiveRepairIT {
  private static final int ROWS = 24;
  private static final String STATUS = "tidemark status --dir c";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theArchiveRepairsTheStatesAndTheLogsAddWhatItNeverGot(int voters) throws IOException {
    try (var cluster = startArchived(voters);
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      List<String> names = cluster.file().names();
      notes.outgrowTheLogOf(names, ROWS);
      Files.move(folder.resolve("c/archive"), folder.resolve("unmounted"));
      notes.write(ROWS, ROWS + 1);
      killAndDeleteTheTables(notes);
      cluster.start(names);
      shell.eventually(STATUS, "CANNOT BE REPAIRED");

      Files.move(folder.resolve("unmounted"), folder.resolve("c/archive"));

      Await.until("service", Notes.PATIENCE, () -> cluster.nodes().isHealthy(names));
      for (int number = 0; number <= ROWS; number++) {
        notes.assertHas(number);
      }
      notes.write(1);
      shell.eventually("tidemark compare --dir c", voters + " of " + voters);
      shell.ok("tidemark archive sync --dir c");
    }
  }

  @Test
  void aNodeThatIsBehindItsPeersLogsCatchesUpFromTheArchiveAndElseFromAPeer() throws IOException {
    try (var cluster = startArchived(3);
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      List<String> names = cluster.file().names();
      String away = names.getLast();
      notes.write(2);
      shell.eventually("tidemark compare --dir c", "3 of 3");
      cluster.process(away).stop();
      shell.ok("cp -a %s before".formatted(notes.data(away, "")));
      notes.write(ROWS);
      List<Path> needed =
          names.subList(0, 2).stream()
              .flatMap(peer -> notes.files(peer, "log", ".seg").stream())
              .toList();
      notes.write(ROWS); // In all, more than the leader keeps in memory.
      Await.until("trimmed logs", Notes.PATIENCE, () -> needed.stream().noneMatch(Files::exists));

      cluster.start(List.of(away));
      shell.eventually("tidemark compare --dir c", "3 of 3");
      assertThat(cluster.process(away).log())
          .content()
          .contains("by the archive's log")
          .doesNotContain("Fetching the checkpoint");

      cluster.process(away).stop();
      shell.ok(
          "sh -c 'rm -r %1$s && mv before %1$s && mv c/archive unmounted'"
              .formatted(notes.data(away, "")));
      cluster.start(List.of(away));
      shell.eventually("tidemark compare --dir c", "3 of 3");
      assertThat(cluster.process(away).log()).content().contains("Fetching the checkpoint");
    }
  }

  @Test
  void aLoneNodeRepairsDamageThatAReadFindsWhileItServes() throws IOException {
    try (var cluster = startArchived(1);
        var notes = Notes.in(cluster)) {
      List<String> names = cluster.file().names();
      String node = names.getFirst();
      notes.outgrowTheLogOf(names, ROWS);
      cluster.process(node).stop();
      flipABitOf(valueFiles(notes, node).getFirst());
      cluster.start(names);

      for (int number = 0; number < ROWS; number++) {
        notes.assertHas(number);
      }

      assertThat(cluster.process(node).log())
          .content()
          .contains("A read has met damage", "Rebuilding it from the archive");
    }
  }

  @Test
  void aStateIsNotGivenUpForOneThatNeedsRottenLog() throws IOException {
    try (var cluster = startArchived(1);
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      String node = cluster.file().names().getFirst();
      notes.outgrowTheLogOf(List.of(node), ROWS);
      // A first copy that came later would have the next rows, and so need none of the log.
      shell.eventually("cat " + cluster.process(node).log(), "Archived the state at");
      notes.write(ROWS, ROWS + 2);
      shell.ok("tidemark archive sync --dir c --wait 200");
      cluster.process(node).stop();
      flipABitOf(valueFiles(notes, node).getFirst());
      Map<Path, Integer> lately = placesInTheLog(notes, node, ROWS);
      cluster.start(List.of(node));
      shell.ok("tidemark archive sync --dir c --wait 200"); // It has then read what it needs.
      flipBitsAt(lately);

      shell.eventually(
          "sh -c 'tidemark compare --dir c --timeout 5; cat %s'"
              .formatted(cluster.process(node).log()),
          "A read has met damage");

      shell.eventually("cat " + cluster.process(node).log(), "log no longer reaches back");
      notes.assertHas(ROWS);
      notes.assertHas(ROWS + 1);
    }
  }

  @Test
  void aStateIsNotRebuiltOnALogThatMayHaveLostCommits() throws IOException {
    try (var cluster = startArchived(2);
        var notes = Notes.in(cluster)) {
      List<String> names = cluster.file().names();
      String node = names.getFirst();
      notes.outgrowTheLogOf(names, ROWS);
      Files.move(folder.resolve("c/archive"), folder.resolve("unmounted"));
      notes.write(ROWS, 2 * ROWS);
      killAndDeleteTheTables(notes);
      // Some rows before it are never trimmed, as the archive lacks them. With no sound record
      // left, the node would set all its data aside instead.
      flipBitsAt(placesInTheLog(notes, node, ROWS + 4));
      Files.move(folder.resolve("unmounted"), folder.resolve("c/archive"));

      cluster.start(List.of(node));

      new Shell(folder).eventually("cat " + cluster.process(node).log(), "must be confirmed first");
      assertThat(cluster.process(node).log()).content().doesNotContain("Rebuilding it");
    }
  }

  @Test
  void feedsThatHangOnTheArchiveHoldUpNoLiveFeedAndNoScan() throws Exception {
    try (var cluster = startArchived(1);
        var notes = Notes.in(cluster);
        var hanging = Closer.create()) {
      var shell = new Shell(folder);
      notes.outgrowTheLogOf(cluster.file().names(), ROWS);
      // Opening a pipe that has no writer never returns.
      shell.ok("sh -c 'for f in c/archive/*/*/log/*/*/*; do mkfifo pipe && mv pipe $f; done'");
      for (int i = 0; i < 24; i++) {
        Feed old = notes.client().feed(TxId.ZERO, List.of("notes"));
        hanging.register(old::close);
        assertThat(old.poll(Duration.ofMillis(10))).isEmpty();
      }

      try (Feed live =
          notes.client().feed(notes.client().version(View.LINEARIZABLE), List.of("notes"))) {
        notes.write(1);
        assertThat(live.poll(Notes.PATIENCE)).hasSize(1);
      }
      shell.ok("tidemark compare --dir c");
    }
  }

  @Test
  void withoutAnArchiveTheClusterStopsKeepsEveryFileAndSaysSo() throws IOException {
    try (var cluster = Notes.withShortLog().voters(2).folder(folder.resolve("c")).start();
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      List<String> names = cluster.file().names();
      notes.outgrowTheLogOf(names, ROWS);
      killAndDeleteTheTables(notes);
      Map<Path, HashCode> values = hashesOfValueFiles(notes);
      List<Path> logs =
          names.stream().flatMap(node -> notes.files(node, "log", ".seg").stream()).toList();
      cluster.start(names);

      String status = shell.eventually(STATUS, "CANNOT BE REPAIRED");

      assertThat(status).contains("NOT POSSIBLE", "this node has none");
      assertThat(shell.run("tidemark get --dir c notes k --timeout 1").output())
          .contains("UNAVAILABLE");
      assertThat(hashesOfValueFiles(notes)).isNotEmpty().isEqualTo(values);
      assertThat(logs).isNotEmpty().allMatch(Files::exists);
    }
  }

  @Test
  void withoutAnArchiveAStateThatStillOpensTakesNoWritesAndCallsNoLostRowAbsent()
      throws IOException {
    try (var cluster = Notes.withShortLog().voters(1).folder(folder.resolve("c")).start();
        var notes = Notes.in(cluster)) {
      var shell = new Shell(folder);
      List<String> names = cluster.file().names();
      notes.client().write(Write.put("notes", Bytes.utf8("lost"), Notes.noise(0)));
      notes.outgrowTheLogOf(names, ROWS);
      shell.ok("tidemark put --dir c notes small still-there");
      shell.ok("tidemark put --dir c sound key saved");
      cluster.process(names.getFirst()).stop();
      for (Path file : valueFiles(notes, names.getFirst())) {
        Files.delete(file);
      }
      cluster.start(names);

      String status = shell.eventually(STATUS, "CANNOT BE REPAIRED");

      assertThat(status).contains("NOT POSSIBLE");
      assertThat(shell.run("tidemark put --dir c notes small overwritten --timeout 1").exitCode())
          .isNotZero();
      assertThat(shell.run("tidemark get --dir c notes small").output()).contains("still-there");
      assertThat(shell.run("tidemark get --dir c notes lost --timeout 1").output())
          .contains("UNAVAILABLE");
      assertThat(shell.ok("tidemark scan --dir c --limit 0 --json sound")).contains("c2F2ZWQ=");
    }
  }

  private LocalCluster startArchived(int voters) throws IOException {
    var options = Notes.withShortLog().voters(voters).archiveInFolder(null);
    return options.folder(folder.resolve("c")).start();
  }

  /** The offset of a row's value in each segment that has it. The node must be down. */
  private static Map<Path, Integer> placesInTheLog(Notes notes, String node, int row)
      throws IOException {
    byte[] start = Notes.noise(row).slice(0, 32).array();
    Map<Path, Integer> places = new TreeMap<>();
    for (Path segment : notes.files(node, "log", ".seg")) {
      int at = indexOf(Files.readAllBytes(segment), start);
      if (at >= 0) {
        places.put(segment, at);
      }
    }
    assertThat(places).as("the segments with row " + row).isNotEmpty();
    return places;
  }

  private static void flipBitsAt(Map<Path, Integer> places) throws IOException {
    for (Map.Entry<Path, Integer> place : places.entrySet()) {
      flipABitOf(place.getKey(), place.getValue());
    }
  }

  private static void flipABitOf(Path file) throws IOException {
    flipABitOf(file, 1000);
  }

  private static void flipABitOf(Path file, long offset) throws IOException {
    try (var open = new RandomAccessFile(file.toFile(), "rw")) {
      open.seek(offset);
      int sound = open.read();
      open.seek(offset);
      open.write(sound ^ 1);
    }
  }

  private static void killAndDeleteTheTables(Notes notes) throws IOException {
    List<String> names = notes.cluster().file().names();
    names.forEach(node -> notes.cluster().process(node).kill());
    for (String node : names) {
      for (Path file : notes.files(node, "engine/db", ".sst")) {
        Files.delete(file);
      }
    }
  }

  private static Map<Path, HashCode> hashesOfValueFiles(Notes notes) throws IOException {
    Map<Path, HashCode> hashes = new TreeMap<>();
    for (String node : notes.cluster().file().names()) {
      for (Path file : valueFiles(notes, node)) {
        hashes.put(file, MoreFiles.asByteSource(file).hash(Hashing.sha256()));
      }
    }
    return hashes;
  }

  private static List<Path> valueFiles(Notes notes, String node) {
    return notes.files(node, "engine/db", ".blob");
  }
}
