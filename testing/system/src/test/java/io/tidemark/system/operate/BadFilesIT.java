package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.store.engine.rocks.RocksEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A disk stores one new file wrongly, or cannot open an old one. */
class BadFilesIT {
  private static final int ROWS = 24;
  private static final String SPOILT = "stores a wrong bit";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({".sst, false", ".blob, false", ".sst, true"})
  void aLoneNodeKeepsNoFileThatWasStoredWrongly(String kind, boolean ofACompaction)
      throws IOException {

    try (var cluster = start(1);
        var notes = Notes.in(cluster)) {
      String node = cluster.file().names().getFirst();
      notes.outgrowTheLogOf(List.of(node), ROWS);

      diskOf(cluster, node).spoilNext(kind, ofACompaction);
      for (int row = 0; row < ROWS; row += 2) {
        notes.write(row, row + 1);
      }
      Await.until(
          "a bad write",
          Notes.PATIENCE,
          () -> {
            notes.client().write(Write.put("ticks", Bytes.utf8("tick"), Bytes.EMPTY));
            return hasLogged(cluster, node, SPOILT);
          });
      assertThatCode(
              () -> {
                Await.until(
                    "its notice", Notes.PATIENCE, () -> hasLogged(cluster, node, "did not store"));
                notes.write(ROWS, ROWS + 1);

                assertHasSoundFiles(notes, node);
                cluster.start(List.of(node));
                IntStream.rangeClosed(0, ROWS).forEach(notes::assertHas);
              })
          .as("what follows the bad write")
          .doesNotThrowAnyException();
    }
  }

  @ParameterizedTest
  @CsvSource({"log, .seg, peers will repair it", "engine/db, .sst, The state is damaged"})
  void aFileThatCannotBeOpenedIsReplacedFromAPeer(String part, String kind, String notice)
      throws IOException {
    try (var cluster = start(3);
        var notes = Notes.in(cluster)) {
      String node = cluster.file().names().getLast();
      notes.write(2);
      notes.awaitCaughtUp(List.of(node));
      cluster.process(node).stop();

      diskOf(cluster, node)
          .makeUnopenable(part + "/" + notes.files(node, part, kind).getLast().getFileName());
      cluster.process(node).launch();
      Await.until(
          "a verdict",
          Notes.PATIENCE,
          () -> hasLogged(cluster, node, notice) || !cluster.process(node).isAlive());
      assertThat(cluster.process(node).log()).content().contains(notice);
      if (kind.equals(".sst")) {
        diskOf(cluster, node).mend(); // The peer's state may have another file of that name.
      }

      cluster.nodes().awaitHealthy(List.of(node));
    }
  }

  private static void assertHasSoundFiles(Notes notes, String node) throws IOException {
    diskOf(notes.cluster(), node).mend();
    notes.cluster().process(node).stop();
    assertThatCode(() -> RocksEngine.positionOf(notes.data(node, "engine/db")))
        .as("the state's files")
        .doesNotThrowAnyException();
  }

  private static boolean hasLogged(LocalCluster cluster, String node, String text) {
    try {
      return Files.readString(cluster.process(node).log()).contains(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private LocalCluster start(int voters) throws IOException {
    assumeTrue(FaultyDisk.isAvailable(), "a faulty disk takes a C compiler");
    return Notes.withShortLog()
        .voters(voters)
        .faultyDisks(true)
        .folder(folder.resolve("c"))
        .start();
  }

  private static FaultyDisk diskOf(LocalCluster cluster, String node) {
    return cluster.process(node).disk().orElseThrow();
  }
}
