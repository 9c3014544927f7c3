package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.log.LogPosition;
import io.tidemark.log.Membership;
import io.tidemark.server.archive.ArchivedCluster.Node;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A writer that is behind. Each entry fills a chunk. */
class RoundsTest {
  private static final ArchiveKey KEY = ArchiveKey.generate();
  private static final int CHUNK_BYTES = 400;

  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, KEY, "c", 0);

  @TempDir Path scratch;

  @Test
  void aBacklogIsStoredInGrowingRoundsWhileTheLastIsReadBack() throws IOException {
    ArchivedCluster cluster = behindBy(100, archive);

    assertThat(storedInEachStep(cluster.nodes.getFirst(), 8))
        .containsExactly(4, 8, 16, 20, 20, 20, 12, 0);
    assertThat(cluster.nodes.getFirst().isSettled()).isTrue();
    assertRestoresAll(cluster);
  }

  @Test
  void noChunkCountsInTheStepThatStoredIt() throws IOException {
    Node writer = behindBy(60, archive).nodes.getFirst();

    for (int step = 0; step < 6; step++) {
      long stored = archive.reachAfter(0);
      writer.archiver.step();
      assertThat(writer.archiver.progress().through().seqno()).isEqualTo(stored);
    }
  }

  @Test
  void roundsShrinkToWhatASlowBucketTakesInSeconds() throws IOException {
    ArchivedCluster cluster = behindBy(100, archive);
    Node writer = cluster.nodes.getFirst();
    assertThat(storedInEachStep(writer, 4)).endsWith(20);

    store.beforePut = name -> cluster.millis += name.contains("/log/") ? 500 : 0;

    assertThat(storedInEachStep(writer, 3)).containsExactly(20, 6, 6);
  }

  @Test
  void aRoundOfLargeEntriesIsBoundedInBytes() throws IOException {
    ArchivedCluster cluster = behindBy(28, archive);
    Node writer = cluster.nodes.getFirst();
    for (int i = 0; i < 12; i++) {
      cluster.commitOfBytes(10 * CHUNK_BYTES);
    }
    writer.catchUp(Long.MAX_VALUE);

    assertThat(storedInEachStep(writer, 4)).containsExactly(4, 8, 16, RoundSize.SMALL);
  }

  @Test
  void aWriterGivesWayToAnEarlierNodeThatWritesTheSameChunks() throws IOException {
    ArchivedCluster cluster = behindBy(100, archive);
    Node later = cluster.nodes.get(1);
    cluster.millis += 60_000;
    assertThat(storedInEachStep(later, 3)).containsExactly(4, 8, 16);

    LogPosition end = archive.lastChunk().orElseThrow().position();
    new ChunkHead(end, 0, 0, later.sign(end)).put(archive, "n0", true);

    assertThat(storedInEachStep(later, 2)).containsExactly(0, 0);
    assertThat(later.archiver.progress().writing()).isFalse();
  }

  @Test
  void aNodeWhoseLogBeginsBeyondTheHeadsChecksAllThatNobodyHasRead() throws IOException {
    ArchivedCluster cluster = behindBy(48, archive);
    assertThat(storedInEachStep(cluster.nodes.getFirst(), 4)).endsWith(20);
    Node joiner = cluster.nodes.getLast();
    joiner.log.log().reset(joiner.log.reader().positionAt(archive.reachAfter(0)));
    joiner.log.writer().step();
    joiner.restart(joiner.log.reader().base());
    store.damage(store.names("/log/").reversed().get(15));

    joiner.archiver.step();

    assertThat(joiner.archiver.progress().restorable()).isFalse();
  }

  @Test
  void anotherNodeFinishesTheArchiveWhicheverCallOfTheLastRoundsFailed() throws IOException {
    for (int call = 1; ; call++) {
      store.objects.clear();
      Interruption fault = Interruption.at(call);
      ArchivedCluster cluster = behindBy(16, new Archive(fault.of(store), KEY, "c", 0));
      Node writer = cluster.nodes.removeFirst();
      try {
        var _ = storedInEachStep(writer, 4);
        assertThat(fault.hasStruck()).isFalse();
        return;
      } catch (IOException e) {
        assertThat(e).hasMessage("the store is down");
      }
      assertThat(archive.reachAfter(0))
          .isGreaterThanOrEqualTo(writer.archiver.progress().through().seqno());

      cluster.settle();
      assertRestoresAll(cluster);
    }
  }

  @Test
  void chunksKeepOutEarlierReleasesOnlyOnceNoNodeCanGoBack() throws IOException {
    ArchivedCluster cluster = behindBy(1, archive);
    cluster.switchTo(Membership.OLDEST_PROTOCOL);
    cluster.settle();
    assertThat(archive.lastChunk()).map(LogChunk::format).contains(1);

    cluster.switchTo(Membership.NEWEST_PROTOCOL);
    cluster.settle();

    assertThat(archive.lastChunk()).map(LogChunk::format).contains(2);
    assertRestoresAll(cluster);
  }

  private ArchivedCluster behindBy(int chunks, Archive place) {
    var cluster =
        new ArchivedCluster(place, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch)
            .withChunkBytes(CHUNK_BYTES);
    cluster.keepsLog = true;
    for (int i = 0; i < chunks; i++) {
      cluster.commitOfBytes(CHUNK_BYTES - 32);
    }
    cluster.nodes.forEach(node -> node.catchUp(Long.MAX_VALUE));
    return cluster;
  }

  private List<Integer> storedInEachStep(Node node, int steps) throws IOException {
    List<Integer> stored = new ArrayList<>();
    for (int step = 0; step < steps; step++) {
      int before = store.chunkPuts;
      node.archiver.step();
      stored.add(store.chunkPuts - before);
    }
    return stored;
  }

  private void assertRestoresAll(ArchivedCluster cluster) throws IOException {
    var engine = new MemoryEngine();
    var _ =
        ArchiveRestore.to(archive, Long.MAX_VALUE)
            .into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
    assertThat(StateDigest.of(engine.view())).isEqualTo(StateDigest.of(cluster.committed.view()));
  }
}
