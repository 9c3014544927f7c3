package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Reader;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.sequence.Leader.Reply;
import io.tidemark.store.window.WindowLimits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

/** However runs interleave, the results and the state are those of running them in ID order. */
class SerializabilityTest {

  @Property(tries = 400)
  void interleavedRunsWithRollbacksAndDuplicatesEqualTheSerialOrder(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 60) int generationWrites) {
    WindowLimits limits = new WindowLimits(10_000, 1 << 30, generationWrites);
    Leader leader = Leader.withDeclared(limits, Script.APP);
    List<Reply> sent = new Schedule(leader, new Random(seed)).play();

    assertThat(sent).allMatch(reply -> reply.outcome != null, "has an outcome");
    assertThat(leader.sequencer.isIdle()).isTrue();
    List<Reply> surviving = new ArrayList<>();
    for (Reply reply : sent) {
      switch (reply.outcome) {
        case Outcome.Refused refused ->
            assertThat(refused.error().code())
                .as(refused.error().getMessage())
                .isEqualTo(ErrorCode.UNAVAILABLE);
        case Outcome.Applied applied when isInLog(leader, applied.id()) -> surviving.add(reply);
        case Outcome.Applied _ -> {}
      }
    }
    Script.Model model = replay(surviving);

    Store follower = new Store(new MemoryEngine(), limits);
    leader.log.forEach(follower::apply);
    for (Store store : List.of(leader.store, follower)) {
      try (Snapshot snapshot = store.snapshot()) {
        assertThat(state(snapshot)).isEqualTo(state(model));
      }
    }
    if (!surviving.isEmpty()) {
      TxId earlier = surviving.get(surviving.size() / 2).applied().id();
      surviving.removeIf(reply -> reply.applied().id().compareTo(earlier) > 0);
      try (Snapshot then = leader.store.snapshotAt(earlier)) {
        assertThat(state(then)).isEqualTo(state(replay(surviving)));
      }
    }
  }

  @Test
  void concurrentThreadsEqualTheSerialOrder() throws Exception {
    List<Reply> replies = new ArrayList<>();
    try (EmbeddedStore store = EmbeddedStore.inMemory(Script.APP);
        ExecutorService threads = Executors.newFixedThreadPool(4)) {
      List<Callable<Reply>> calls = new ArrayList<>();
      for (int i = 0; i < 20_000; i++) {
        Reply reply = new Reply(request(i / 2 * 7919L));
        boolean commit = i % 100 == 0;
        calls.add(
            () -> {
              reply.outcome = store.execute(reply.request);
              if (commit) {
                store.commit();
              }
              return reply;
            });
      }
      for (Future<Reply> reply : threads.invokeAll(calls)) {
        replies.add(reply.get());
      }
      try (Snapshot snapshot = store.snapshot()) {
        assertThat(state(snapshot)).isEqualTo(state(replay(replies)));
      }
    }
  }

  private static Request request(long seed) {
    Bytes requestId = seed % 5 == 0 ? null : Bytes.utf8("r" + seed);
    return new Request(Leader.ADMIN, requestId, 0, Leader.call("script", new Script(seed)));
  }

  /** Checks each result against the model, and that each request ID took effect once. */
  private static Script.Model replay(List<Reply> replies) {
    Script.Model model = new Script.Model();
    Map<Bytes, Outcome.Applied> originals = new HashMap<>();
    replies.sort(
        Comparator.comparing((Reply reply) -> reply.applied().id())
            .thenComparing(reply -> reply.applied().duplicate()));
    for (Reply reply : replies) {
      Outcome.Applied applied = reply.applied();
      Bytes requestId = reply.request.requestId();
      Outcome.Applied original =
          requestId == null ? null : originals.putIfAbsent(requestId, applied);
      if (original != null) {
        assertThat(applied).isEqualTo(new Outcome.Applied(original.id(), original.result(), true));
      } else {
        Bytes arguments = ((Operation.Call) reply.request.operation()).arguments();
        assertThat(applied.duplicate()).isFalse();
        assertThat(applied.result()).isEqualTo(model.apply(Json.read(arguments, Script.class)));
      }
    }
    return model;
  }

  private static boolean isInLog(Leader leader, TxId id) {
    return leader.log.stream()
        .anyMatch(batch -> batch.term() == id.term() && id.seqno() <= batch.lastSeqno());
  }

  private static List<String> state(Reader reader) {
    List<String> parts = new ArrayList<>();
    parts.add(Script.contents(reader.scan(Script.ROWS, KeyRange.ALL, 100)));
    parts.add(Script.contents(reader.scan(Script.COUNTERS, KeyRange.ALL, 100)));
    for (Order order : Order.values()) {
      parts.add(
          Script.contents(
              reader.scanIndex(Script.ROWS, Script.BY_REMAINDER, KeyRange.ALL, order, 100)));
    }
    IntStream.range(0, 6)
        .mapToObj(i -> reader.lookup(Script.ROWS, Script.BY_REMAINDER, Script.indexKey(i), 100))
        .forEach(rows -> parts.add(Script.contents(rows)));
    return parts;
  }

  /** Takes the steps of executors, sequencer, drain and elections in a random order. */
  private static final class Schedule {
    private final Leader leader;
    private final Random random;
    private final List<Reply> sent = new ArrayList<>();
    private final List<Prepared<Reply>> prepared = new ArrayList<>();
    private final List<Rerun<Reply>> ran = new ArrayList<>();

    Schedule(Leader leader, Random random) {
      this.leader = leader;
      this.random = random;
    }

    List<Reply> play() {
      for (int i = 0; i < 600; i++) {
        step(random.nextInt(200));
      }
      prepared.forEach(leader.sequencer::submit);
      ran.forEach(leader.sequencer::resume);
      leader.finishReruns();
      return sent;
    }

    private void step(int choice) {
      if (choice < 55) {
        prepare();
      } else if (choice < 110 && !prepared.isEmpty()) {
        leader.sequencer.submit(takeAny(prepared));
      } else if (choice < 135 && !leader.reruns.isEmpty()) {
        ran.add(takeAny(leader.reruns));
        ran.getLast().run();
      } else if (choice < 160 && !ran.isEmpty()) {
        leader.sequencer.resume(takeAny(ran));
      } else if (choice < 185) {
        leader.nanos += random.nextInt(50_000_000);
        leader.sequencer.flush(leader.nanos);
      } else if (choice < 198) {
        leader.store.commit(anyUncommitted());
        leader.store.drain();
      } else {
        Sequencer<Reply> deposed = leader.sequencer;
        leader.newTerm(anyUncommitted());
        ran.forEach(deposed::resume);
        ran.clear();
      }
    }

    private void prepare() {
      boolean again = !sent.isEmpty() && random.nextInt(4) == 0;
      Request request =
          again
              ? sent.get(Math.max(0, sent.size() - 1 - random.nextInt(10))).request
              : request(random.nextLong());
      prepared.add(leader.prepare(request));
      sent.add(prepared.getLast().token());
    }

    private TxId anyUncommitted() {
      TxId committed = leader.store.committed();
      List<TxId> ends =
          leader.log.stream()
              .map(TxBatch::last)
              .filter(id -> id.seqno() > committed.seqno())
              .toList();
      int choice = random.nextInt(ends.size() + 1);
      return choice == ends.size() ? committed : ends.get(choice);
    }

    private <V> V takeAny(List<V> list) {
      return list.remove(random.nextInt(list.size()));
    }
  }
}
