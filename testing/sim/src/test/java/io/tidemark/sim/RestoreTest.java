package io.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.archive.ArchiveRestore;
import io.tidemark.server.archive.AtOnce;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The archive of a cluster under the usual random faults, and restores from it. */
class RestoreTest {
  private static final long NEW_TERM = Node.EPOCH.toEpochMilli();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("restore.seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRestoreHasExactlyTheStateAtItsIdAndCallsEveryOtherIdLost(long seed, @TempDir Path folder)
      throws IOException {
    var world = new World(seed, null);
    var cluster = new Cluster(world, Profile.random(world));
    cluster.machines().forEach(Machine::start);
    var archiving = new Archiving(cluster, folder.resolve("copy"));
    var clients = new Clients(cluster);
    clients.start(world.millis(15, 120));
    var nemesis = new Nemesis(cluster, clients);
    world.run(Duration.ofSeconds(5));
    nemesis.stop();
    clients.stop();
    new Progress(cluster, clients).requireOfAll();
    archiving.heal();

    History history = cluster.history();
    Machine witness = cluster.members().getFirst();
    assertThat(
            world.runUntil(
                () ->
                    archiving.reaches(history.watermark())
                        && witness.folder().engine().position().compareTo(history.watermark()) >= 0,
                Duration.ofSeconds(60)))
        .isTrue();

    // Only now, as a copy that bridges a hole may be of an entry that committed during the wait.
    TxId last = history.watermark();
    List<TxId> committed =
        history.issued().stream()
            .filter(id -> id.compareTo(last) <= 0 && history.status(id) == TxStatus.COMMITTED)
            .toList();
    for (TxId point : List.of(last, world.pick(committed), world.pick(committed))) {
      var engine = new MemoryEngine();
      TermHistory terms;
      try {
        terms =
            ArchiveRestore.to(archiving.archive(), point)
                .into(engine, folder.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
      } catch (IOException hole) {
        assertThat(archiving.mayHaveHole() && !point.equals(last)).as(hole.getMessage()).isTrue();
        assertThat(hole).hasMessageMatching("the archive (lacks the log|has no Committed).*");
        continue;
      }
      assertThat(StateDigest.of(engine.view()))
          .isEqualTo(StateDigest.of(witness.folder().engine().viewAt(point)));
      requireStatuses(history, point, Restoration.resume(engine, terms, NEW_TERM, Map.of()));
    }
  }

  private static void requireStatuses(History history, TxId point, LogPosition start) {
    TxId mark = start.id();
    var replicaStatus =
        new ReplicaStatus(NEW_TERM, null, false, true, mark, mark, start.terms(), mark, 0);
    for (TxId id : history.issued()) {
      if (id.compareTo(point) <= 0 && history.status(id) == TxStatus.COMMITTED) {
        assertThat(replicaStatus.status(id)).isEqualTo(TxStatus.COMMITTED);
      } else if (id.compareTo(point) > 0 || id.term() >= start.terms().termAt(1)) {
        assertThatThrownBy(() -> replicaStatus.status(id)).hasMessageContaining("was lost");
      }
    }
  }
}
