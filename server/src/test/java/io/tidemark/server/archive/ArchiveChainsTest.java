package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.log.Ancestry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random chains of backups, rehearsals, take-overs, recoveries and moves. After each step, every
 * restore that the manual promises must give the state that the real cluster had.
 */
class ArchiveChainsTest {
  private static final int STEPS = 25;
  private static final Duration RETENTION = Duration.ofMinutes(10);

  @TempDir Path scratch;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("chains", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyRestoreGivesTheRealClustersState(long seed) throws IOException {
    var chain = new Chain(new Random(seed), seed % 2 == 0 ? RETENTION : null);
    try {
      for (int step = 0; step < STEPS; step++) {
        chain.step();
        chain.check();
      }
    } catch (IOException | RuntimeException | AssertionError e) {
      throw new AssertionError(
          "seed %d, after %s: %s".formatted(seed, chain.steps, e.getMessage()), e);
    }
  }

  private enum Step {
    COMMIT,
    ELECT,
    PAUSE,
    RESTART,
    BACK_UP,
    REHEARSE,
    TAKE_OVER,
    RECOVER,
    FORK,
    MOVE
  }

  /** A commit of the cluster that had the archive at the time. */
  private record Point(long incarnation, TxId id, long millis, StateDigest state) {}

  private record Backup(List<TxBatch> rows, TermHistory terms) {}

  private final class Chain {
    private final Random random;
    private final @Nullable Duration retention;
    private final List<Step> steps = new ArrayList<>();
    private final List<Point> kept = new ArrayList<>();
    private final List<Point> givenUp = new ArrayList<>();
    private final List<Backup> backups = new ArrayList<>();

    /** Those that were taken over or given up, and whose nodes nobody has stopped. */
    private final List<ArchivedCluster> replaced = new ArrayList<>();

    private ArchivedCluster real;
    private @Nullable ArchivedCluster rehearsal;
    private long now = 1_000_000_000;

    Chain(Random random, @Nullable Duration retention) throws IOException {
      this.random = random;
      this.retention = retention;
      var archive = new Archive(new FaultyStore(random), ArchiveKey.generate(), "c", 0);
      real = begin(archive, new MemoryEngine(), LogPosition.ORIGIN, retention, random);
      new NewArchive(real.nodes.getFirst().notes).grant();
      commit();
      backUp();
    }

    void step() throws IOException {
      steps.add(pick(List.of(Step.values())));
      switch (steps.getLast()) {
        case COMMIT -> commit();
        case ELECT -> real.term++;
        case PAUSE -> now += random.nextLong(RETENTION.toMillis());
        case RESTART -> real.nodes.forEach(ArchivedCluster.Node::restartCycle);
        case BACK_UP -> backUp();
        case REHEARSE -> rehearsal = restore();
        case TAKE_OVER -> takeOver(rehearsal == null ? restore() : rehearsal);
        case RECOVER -> recover(0);
        case FORK -> recover(1 + random.nextInt(6));
        case MOVE -> move();
      }
      commit();
    }

    private void commit() throws IOException {
      commitUnarchived();
      if (!replaced.isEmpty() && random.nextBoolean()) {
        ArchivedCluster woken = random.nextBoolean() ? replaced.getLast() : pick(replaced);
        real.runFor(random.nextInt(3));
        woken.millis = Math.max(woken.millis, now);
        woken.commit();
        try {
          woken.runFor(15);
        } catch (Archiver.AheadException _) {
          // It has met the other history.
        }
      }
      real.settle();
      now = real.millis + 20_000;
    }

    private void commitUnarchived() {
      now += 1000;
      real.millis = now;
      real.commit();
      kept.add(
          new Point(
              real.archive.incarnation(),
              real.committed.position(),
              now,
              StateDigest.of(real.committed.view())));
    }

    private void backUp() {
      real.committed.flush();
      backups.add(new Backup(List.copyOf(real.committed.durableBatches()), real.terms()));
    }

    private ArchivedCluster restore() throws IOException {
      var engine = new MemoryEngine();
      TermHistory terms;
      if (random.nextBoolean()) {
        Backup backup = pick(backups);
        engine.replaceWith(backup.rows);
        terms = backup.terms;
      } else {
        terms = fill(engine, ArchiveRestore.to(real.archive, pick(recent(kept)).id));
      }
      return begin(
          real.archive.in(now),
          engine,
          Restoration.resume(engine, terms, now, Map.of()),
          retention,
          random);
    }

    private void takeOver(ArchivedCluster next) throws IOException {
      next.millis = now;
      next.takeOver();
      replaced.add(real);
      real = next;
      rehearsal = null;
    }

    /** Goes back to a commit, first issues some IDs again, and recovers from there. */
    private void recover(int reissued) {
      long incarnation = real.archive.incarnation();
      Point cut =
          pick(recent(kept).stream().filter(point -> point.incarnation == incarnation).toList());
      List<Point> tail = kept.subList(kept.indexOf(cut) + 1, kept.size());
      givenUp.addAll(tail);
      tail.clear();
      replaced.add(real);
      real = real.branchAt(cut.id.seqno(), real.archive);
      for (int i = 0; i < reissued; i++) {
        commitUnarchived();
      }
      real.millis = now;
      real.recover();
      if (rehearsal != null && real.term >= rehearsal.archive.incarnation()) {
        rehearsal = null; // Their terms would interleave, so its take-over is refused.
      }
    }

    private void move() throws IOException {
      Archive old = real.archive;
      var target = new Archive(new FaultyStore(random), old.key(), "c", old.incarnation());
      Ancestry ancestry = Ancestry.of(real.terms(), "c");
      var cluster =
          new ArchiveMove.Cluster(
              ancestry.id(),
              real.terms().incarnation().term(),
              ancestry.parent().map(Ancestry.Ancestor::cutAt).orElse(TxId.ZERO));
      new ArchiveMove(target, cluster, new AtOnce(Runnable::run, 3), _ -> {})
          .from(ArchiveMoveTest.inUse(old), () -> {});
      assertThatThrownBy(() -> ArchiveRestore.to(old, Long.MAX_VALUE))
          .hasMessageContaining("moved");
      real = real.branchAt(Long.MAX_VALUE, target);
      replaced.clear();
      rehearsal = null;
    }

    void check() throws IOException {
      Archive archive = real.archive.in(now + 1);
      assertGives(ArchiveRestore.to(archive, Long.MAX_VALUE), kept.getLast());
      for (Point point : recent(kept)) {
        assertGives(ArchiveRestore.to(archive, point.id), point);
        assertGives(ArchiveRestore.to(archive, point.millis), point);
      }
      for (Point point : givenUp) {
        if (!wasIssuedAgain(point)) {
          assertThatThrownBy(() -> ArchiveRestore.to(archive, point.id), "%s", point)
              .isInstanceOf(IOException.class);
        }
      }
      assertThat(real.damage).isEmpty();
    }

    private boolean wasIssuedAgain(Point lost) {
      return kept.stream()
          .anyMatch(
              point -> point.id.term() == lost.id.term() && point.id.seqno() >= lost.id.seqno());
    }

    private List<Point> recent(List<Point> points) {
      return points.stream()
          .filter(point -> retention == null || now - point.millis < retention.toMillis())
          .toList();
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }

  private ArchivedCluster begin(
      Archive archive,
      MemoryEngine state,
      LogPosition start,
      @Nullable Duration retention,
      Random random) {
    var cluster = new ArchivedCluster(archive, state, start, retention, random, scratch);
    cluster.keepsDatesInOrder = true;
    return cluster.withCycles();
  }

  private void assertGives(ArchiveRestore plan, Point point) throws IOException {
    var engine = new MemoryEngine();
    var _ = fill(engine, plan);
    assertThat(StateDigest.of(engine.view()).hash()).isEqualTo(point.state.hash());
  }

  private TermHistory fill(MemoryEngine engine, ArchiveRestore plan) throws IOException {
    return plan.into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
  }
}
