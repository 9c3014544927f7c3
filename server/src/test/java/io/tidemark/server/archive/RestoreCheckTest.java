package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.server.archive.ArchivedCluster.Node;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A sync vouches only for what a restore can reach. The node that is asked does not write. */
class RestoreCheckTest {
  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, ArchiveKey.generate(), "c", 0);

  @TempDir Path scratch;

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverIsDamagedItMendsThatAloneAndOnlyThenAnswers(int seed) throws IOException {
    random.setSeed(seed);
    ArchivedCluster cluster = withACopyAndChunks(seed % 2 == 0, seed % 3 == 0 ? 0 : 25);
    Node asked = cluster.nodes.get(1);
    for (String kind : List.of("/log/", "/pieces/", "/state/", "/checked/")) {
      for (String name : store.names(kind)) {
        switch (random.nextInt(12)) {
          case 0, 1 -> store.damage(name);
          case 2 -> store.unreadable.add(name);
          default -> {}
        }
      }
    }

    TxId through = null;
    for (int tries = 0; through == null; tries++) {
      assertThat(tries).isLessThan(5);
      try {
        through = asked.readBack();
      } catch (IOException _) {
        while (asked.archiver.step()) {
          cluster.millis++;
        }
      }
    }

    var engine = new MemoryEngine();
    var _ =
        ArchiveRestore.to(archive, Long.MAX_VALUE)
            .into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
    assertThat(through).isEqualTo(cluster.committed.position());
    assertThat(StateDigest.of(engine.view())).isEqualTo(StateDigest.of(cluster.committed.view()));
  }

  @Test
  void aChunkThatTheLogStillHasCostsNoCopy() throws IOException {
    ArchivedCluster cluster = withACopyAndChunks(true, 5);
    Node asked = cluster.nodes.get(1);
    int copies = store.copyPuts;
    store.damage(store.names("/log/").reversed().get(2));

    assertThatThrownBy(asked::readBack).hasMessageContaining("its log is damaged");
    asked.run();

    assertThat(asked.readBack()).isEqualTo(cluster.committed.position());
    assertThat(store.copyPuts).isEqualTo(copies);
  }

  @Test
  void aDamagedPieceCostsOneCopyHoweverManyNodesAreAsked() throws IOException {
    ArchivedCluster cluster = withACopyAndChunks(false, 5);
    int copies = store.copyPuts;
    store.names("/pieces/").forEach(store::damage);

    assertThatThrownBy(cluster.nodes.get(1)::readBack).hasMessageContaining("newest copy");

    for (Node node : cluster.nodes) {
      assertThat(node.readBack()).isEqualTo(cluster.committed.position());
    }
    assertThat(store.copyPuts).isEqualTo(copies + 1);
  }

  @Test
  void aDamagedRevocationCounts() throws IOException {
    ArchivedCluster cluster = withACopyAndChunks(false, 1);
    Bytes name = Bytes.utf8("bank");
    archive.putRevocation(name, name);
    store.damage(archive.revocationName(name));

    assertThatThrownBy(cluster.nodes.get(1)::readBack).hasMessageContaining("/revoked/");
  }

  private ArchivedCluster withACopyAndChunks(boolean keepsLog, int chunks) throws IOException {
    var cluster =
        new ArchivedCluster(archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
    cluster.keepsLog = keepsLog;
    for (int chunk = -5; chunk <= chunks; chunk++) {
      cluster.millis += chunk == 0 ? Duration.ofDays(2).toMillis() : 0;
      cluster.commit();
      cluster.settle();
    }
    return cluster;
  }
}
