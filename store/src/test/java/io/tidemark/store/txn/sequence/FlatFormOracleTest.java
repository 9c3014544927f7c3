package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.WriteCodec;
import io.tidemark.store.txn.oracle.OldPrepared;
import io.tidemark.store.txn.oracle.OldPreparer;
import io.tidemark.store.txn.oracle.OldRerun;
import io.tidemark.store.txn.oracle.OldSequencer;
import io.tidemark.store.txn.oracle.OldWriteCodec;
import io.tidemark.store.txn.sequence.Leader.Reply;
import io.tidemark.store.window.WindowLimits;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Gives the same requests, in the same order of steps, to the sequencer and to that of release
 * 0.2.0, which kept objects for each key. Both must give the same outcomes and log the same bytes.
 */
class FlatFormOracleTest {
  private static final WindowLimits LIMITS = new WindowLimits(1 << 30, 1 << 30, 16);
  private static final int SEEDS = Integer.getInteger("oracle.seeds", 150);

  /** The old sequencer over a store of its own. */
  private static final class Oracle implements OldSequencer.Output<Reply> {
    final Store store = new Store(new MemoryEngine(), LIMITS);
    final OldSequencer<Reply> sequencer = new OldSequencer<>(store, 1, this);
    final List<TxBatch> log = new ArrayList<>();
    final List<OldRerun<Reply>> reruns = new ArrayList<>();
    final OldPreparer preparer;

    Oracle(Leader twin) {
      preparer =
          new OldPreparer(
              twin.catalogs,
              TransactionOptions.DEFAULT.withClocks(
                  () -> Instant.ofEpochMilli(twin.millis), () -> 0));
    }

    Request ship(Request request) {
      try (Snapshot snapshot = store.snapshot()) {
        var out = new ByteWriter(16);
        var run = preparer.prepareEarly(snapshot, request, preparer.newReadTimer());
        return OldWriteCodec.putRun(snapshot, run, out)
            ? OldWriteCodec.get(new ByteReader(out.toArray()))
            : request;
      }
    }

    OldPrepared<Reply> prepare(Request request) {
      try (Snapshot snapshot = store.snapshot()) {
        return preparer.prepare(snapshot, request, new Reply(request));
      }
    }

    Reply submit(OldPrepared<Reply> run) {
      sequencer.submit(run);
      return run.token();
    }

    @Override
    public void append(TxBatch batch) {
      log.add(batch);
    }

    @Override
    public void outcome(Reply reply, Outcome outcome) {
      reply.outcome = outcome;
    }

    @Override
    public void rerun(OldRerun<Reply> rerun) {
      reruns.add(rerun);
    }

    @Override
    public boolean commitsByItself() {
      return false;
    }
  }

  /** One random history, on both sides. */
  private static final class Twins {
    final Leader leader = new Leader(LIMITS, RandomWrites.APP, Script.APP);
    final Oracle oracle = new Oracle(leader);
    final List<Reply> replies = new ArrayList<>();
    final List<Reply> expected = new ArrayList<>();
    final List<Runnable> underWay = new ArrayList<>();
    final Random random;

    Twins(long seed) {
      random = new Random(seed);
      age();
    }

    void step() {
      switch (random.nextInt(16)) {
        case 0, 1, 2 -> runOnLeader();
        case 3, 4 -> runOnFollower();
        case 5, 6, 7, 8, 9, 10, 11 -> {
          if (!underWay.isEmpty()) {
            underWay.remove(random.nextInt(underWay.size())).run();
          }
        }
        case 12, 13 -> flush();
        case 14 -> leader.millis += random.nextInt(random.nextInt(20) == 0 ? 3000 : 5);
        default -> age();
      }
    }

    void finish() {
      for (flush(); !underWay.isEmpty() || !leader.sequencer.isIdle(); flush()) {
        if (!underWay.isEmpty()) {
          underWay.removeFirst().run();
        }
      }
    }

    private void runOnLeader() {
      Request request = RandomWrites.request(random, leader.store);
      Prepared<Reply> run = leader.prepare(request);
      OldPrepared<Reply> old = oracle.prepare(request);
      underWay.add(
          () -> {
            leader.sequencer.submit(run);
            replies.add(run.token());
            expected.add(oracle.submit(old));
          });
    }

    private void runOnFollower() {
      List<Request> requests =
          Stream.generate(() -> RandomWrites.request(random, leader.store))
              .filter(request -> WriteCodec.isWorthRunning(request.operation()))
              .limit(1 + random.nextInt(random.nextInt(8) == 0 ? 40 : 3))
              .toList();
      List<Request> runs = new ArrayList<>();
      List<Request> old = new ArrayList<>();
      for (Request request : requests) {
        Request run = leader.ship(request);
        Request oldRun = oracle.ship(request);
        if (shippedBytes(run) > 0 && shippedBytes(oldRun) > 0) {
          runs.add(run);
          old.add(oldRun);
        } else if (!run.equals(oldRun)) {
          // The encodings differ, so near the limit of 32 KiB only one of them may fit.
          assertThat(shippedBytes(run) + shippedBytes(oldRun)).isGreaterThan(30_000);
        }
      }
      underWay.add(
          () -> {
            replies.addAll(leader.receive(runs));
            old.forEach(run -> expected.add(oracle.submit(oracle.prepare(run))));
          });
    }

    private void flush() {
      leader.sequencer.flush(0);
      oracle.sequencer.flush(0);
      assertThat(leader.reruns).hasSameSizeAs(oracle.reruns);
      while (!leader.reruns.isEmpty()) {
        Rerun<Reply> rerun = leader.reruns.removeFirst();
        OldRerun<Reply> old = oracle.reruns.removeFirst();
        rerun.run();
        old.run();
        underWay.add(
            () -> {
              leader.sequencer.resume(rerun);
              oracle.sequencer.resume(old);
            });
      }
    }

    /** Drains the window, and makes every value so old that the log tells what replaces it. */
    private void age() {
      flush();
      for (Store store : List.of(leader.store, oracle.store)) {
        store.apply(1, store.head().seqno() + 1, 5000, new byte[0]);
        store.commit(store.head());
        while (store.drain()) {}
      }
    }
  }

  @Test
  void randomHistoriesGiveTheOutcomesAndTheLogOfTheOldSequencer() {
    Set<String> kinds = new TreeSet<>();
    for (int seed = 0; seed < SEEDS; seed++) {
      var twins = new Twins(seed);
      for (int i = 0; i < 400; i++) {
        twins.step();
      }
      twins.finish();

      assertThat(twins.replies).hasSameSizeAs(twins.expected);
      for (int i = 0; i < twins.replies.size(); i++) {
        assertThat(describe(twins.replies.get(i)))
            .as("seed %d, write %d", seed, i)
            .isEqualTo(describe(twins.expected.get(i)));
      }
      assertThat(bytesOf(twins.leader.log))
          .as("seed %d", seed)
          .isEqualTo(bytesOf(twins.oracle.log));
      assertThat(twins.leader.sequencer.lostRaces()).isEqualTo(twins.oracle.sequencer.lostRaces());
      twins.replies.forEach(reply -> kinds.add(kindOf(reply.outcome)));
    }

    assertThat(kinds)
        .contains(
            "returned",
            "duplicate",
            "short with details",
            "missing",
            "capped",
            "overflow",
            "request_cancelled",
            "CONFLICT",
            "BAD_REQUEST",
            "REQUEST_ID_REUSED",
            "UNAVAILABLE");
  }

  /** Of two adds to values that are no counters, either may be the one that the refusal names. */
  private static String describe(Reply reply) {
    return (kindOf(reply.outcome) + reply.outcome)
        .replaceFirst("cannot add to key \\S+", "cannot add");
  }

  private static int shippedBytes(Request write) {
    return write.operation() instanceof Operation.Shipped(Bytes run) ? run.length() : 0;
  }

  private static List<Bytes> bytesOf(List<TxBatch> log) {
    return log.stream().map(batch -> Bytes.wrap(batch.payload())).toList();
  }

  private static String kindOf(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Refused refused -> refused.error().code().name();
      case Outcome.Applied applied when applied.duplicate() -> "duplicate";
      case Outcome.Applied(_, Result.Declined(var reason, var shortfalls), _) ->
          reason + (shortfalls.isEmpty() ? "" : " with details");
      case Outcome.Applied _ -> "returned";
    };
  }
}
