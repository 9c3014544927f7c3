package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.Batches;
import io.tidemark.server.transfer.ReplayPace;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A node that has only its log gets the exact state from the archive, or none. */
class ArchivedStateTest {
  private static final ReplayPace UNHURRIED = new Allowing(Duration.ofHours(1));
  private static final AtOnce IN_TURN = new AtOnce(Runnable::run, 3);

  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(new Random(1));
  private final Archive archive = new Archive(store, ArchiveKey.generate(), "c", 0);

  @TempDir Path scratch;

  static IntStream seeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void damagedCopiesArePassedOverAndTheNodesLogAddsWhatWasNeverArchived(int seed)
      throws IOException {
    random.setSeed(seed);
    ArchivedCluster cluster = founded(archive, random);
    cluster.keepsLog = seed % 3 == 0;
    archiveDays(cluster, 4);
    store.names("/pieces/").stream().filter(_ -> random.nextBoolean()).forEach(store::damage);
    cluster.commit();
    cluster.nodes.getFirst().fork();

    assertRepairs(cluster);
  }

  @Test
  void aCopyThatTheNodesLogReachesNeedsNoEarlierChunk() throws IOException {
    ArchivedCluster cluster = archiveDays(founded(archive, random), 2);
    cluster.keepsLog = true;
    var early = store.names("/log/");
    archiveDays(cluster, 2);
    early.forEach(store.objects::remove);

    assertRepairs(cluster);
  }

  @Test
  void aHoleBetweenTheLastSoundCopyAndTheNodesLogIsRefused() throws IOException {
    ArchivedCluster cluster = archiveDays(founded(archive, random), 4);
    store.names("/state/").forEach(store::damage);
    store.objects.remove(store.names("/log/").get(1));

    assertThatThrownBy(() -> assertRepairs(cluster)).hasMessageContaining("lacks the log after");
  }

  @Test
  void anotherHistoryWithTheSameIdsIsRefused() throws IOException {
    archiveDays(founded(archive, new Random(7)), 3);
    var elsewhere = new Archive(new FaultyStore(new Random(1)), archive.key(), "c", 0);
    ArchivedCluster twin = founded(elsewhere, new Random(7));
    twin.millis++;
    archiveDays(twin, 3);

    assertThatThrownBy(() -> assertRepairs(twin, archive))
        .hasMessageContaining("is not this node's");
  }

  @Test
  void aRestoredClusterTakesOnlyACopyFromAfterItsRestore() throws IOException {
    ArchivedCluster parent = archiveDays(founded(archive, random), 2);
    var engine = new MemoryEngine();
    TermHistory terms =
        ArchiveRestore.to(archive, parent.committed.position())
            .into(engine, scratch.resolve("restored"), IN_TURN, _ -> {});
    LogPosition start = Restoration.resume(engine, terms, 1000, Map.of());
    var heir = new ArchivedCluster(archive.in(1000), engine, start, null, random, scratch);
    archiveDays(heir, 2);
    assertRepairs(heir);

    store.names(heir.archive.folder("state")).forEach(store::damage);

    assertThatThrownBy(() -> assertRepairs(heir)).hasMessageContaining("since the restore");
  }

  @Test
  void aNodeThatWasAwayReplaysOnlyALogThatContinuesItsOwn() throws Exception {
    ArchivedCluster cluster = archiveDays(founded(archive, random), 1);
    LogPosition left = new MissedLog(archive, IN_TURN, UNHURRIED).end().orElseThrow();
    cluster.committed.flush();
    MemoryEngine away = cluster.committed.afterCrash();
    MemoryEngine forked = cluster.committed.afterCrash();
    cluster.term++;
    archiveDays(cluster, 1);
    var missed = new MissedLog(archive, IN_TURN, UNHURRIED);
    LogPosition end = missed.end().orElseThrow();

    missed.replay(away, left, end, _ -> {});

    assertThat(StateDigest.of(away.view())).isEqualTo(StateDigest.of(cluster.committed.view()));
    LogPosition otherHistory = new LogPosition(left.id(), left.hash() + 1, left.terms());
    assertThatThrownBy(() -> missed.replay(forked, otherHistory, end, _ -> {}))
        .hasMessageContaining("does not lead");
  }

  @Test
  void aReplayEndsAsSoonAsItsPaceAllowsNoMoreTime() throws Exception {
    ArchivedCluster cluster = archiveDays(founded(archive, random), 1);
    LogPosition end = new MissedLog(archive, IN_TURN, UNHURRIED).end().orElseThrow();
    var missed = new MissedLog(archive, IN_TURN, new Allowing(Duration.ZERO));

    assertThatThrownBy(() -> missed.replay(cluster.committed, LogPosition.ORIGIN, end, _ -> {}))
        .hasMessageContaining("the slower way");
  }

  private record Allowing(Duration patience) implements ReplayPace {
    @Override
    public void begin() {}

    @Override
    public void noteLeft(long work) {}
  }

  private ArchivedCluster founded(Archive place, Random draws) {
    return new ArchivedCluster(place, new MemoryEngine(), LogPosition.ORIGIN, null, draws, scratch);
  }

  /** Each day leaves a copy of the state, and then more log. */
  private static ArchivedCluster archiveDays(ArchivedCluster cluster, int days) throws IOException {
    for (int half = 0; half < 2 * days; half++) {
      cluster.millis += Duration.ofHours(13).toMillis();
      for (int entries = 0; entries < 30; entries++) {
        cluster.commit();
      }
      cluster.settle();
    }
    return cluster;
  }

  private void assertRepairs(ArchivedCluster cluster) throws IOException {
    assertRepairs(cluster, cluster.archive);
  }

  private void assertRepairs(ArchivedCluster cluster, Archive source) throws IOException {
    SegmentedLog own = cluster.nodes.getFirst().log;
    LogReader log = own.reader();
    var engine = new MemoryEngine();
    LogPosition reached =
        new ArchivedState(source, log, log.positionAt(own.log().durable().seqno()))
            .into(engine, scratch.resolve("repair"), IN_TURN, _ -> {});
    assertThat(reached.id()).isEqualTo(engine.position());
    while (!engine.position().equals(cluster.committed.position())) {
      engine.apply(log.read(engine.position().seqno(), 1).stream().map(Batches::of).toList());
    }
    assertThat(StateDigest.of(engine.view())).isEqualTo(StateDigest.of(cluster.committed.view()));
  }
}
