package io.tidemark.system.user;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.ledger.Entry;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Statements;
import io.tidemark.ledger.Transfer;
import io.tidemark.replica.time.MajorityClock;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.period.PeriodKeeper;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.sequence.Sequencer;
import io.tidemark.store.window.WindowLimits;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The real ledger, sequencer and ledger clock, under random steps of the clocks, runs that are held
 * up, changes of leader that undo what was Pending, and restarts. Half of the seeds begin with
 * dates that may fall, as while release 0.2.0 can lead.
 */
class FinalSpansTest {
  private static final Principal ADMIN = new Principal("admin", Role.ADMIN);
  private static final Catalog CATALOG = Catalog.of(List.of(new Ledger()));
  private static final long[] STEP_MILLIS = {5, 3000, 50_000, 3_600_000, 40 * 86_400_000L};

  @Test
  void noFinalSpanEverChangesAndAdjacentSpansHoldEachPaymentOnce() {
    long filledSpans = 0;
    for (int seed = 0; seed < 60; seed++) {
      var run = new Run(seed);
      run.play();
      filledSpans += run.finals.values().stream().filter(span -> !span.entries.isEmpty()).count();
    }
    assertThat(filledSpans).isGreaterThan(300);
  }

  private record Span(
      List<Entry> entries, Map<String, Long> opening, Map<String, Long> closing, boolean isFinal) {}

  private static final class Run implements Sequencer.Output<Boolean> {
    private final int seed;
    private final SplittableRandom random;
    private final Preparer preparer;
    private final PeriodKeeper periods =
        new PeriodKeeper(Duration.ofMinutes(1), Duration.ofMinutes(1));
    private final List<TxBatch> log = new ArrayList<>();
    private final List<Prepared<Boolean>> heldUp = new ArrayList<>();
    private final List<Rerun<Boolean>> reruns = new ArrayList<>();
    private final List<TxId> paid = new ArrayList<>();
    private final List<Instant> times = new ArrayList<>();
    private final Map<Statements.Query, Span> finals = new LinkedHashMap<>();
    private long wallMillis = 1_800_000_000_000L;
    private long nanos;
    private long term;
    private int committed;
    private boolean isUpgraded;
    private MajorityClock clock;
    private Store store;
    private Sequencer<Boolean> sequencer;

    Run(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      var options = TransactionOptions.DEFAULT.withClocks(this::wall, () -> 0);
      preparer = new Preparer(CATALOG, options.withHistory((id, _) -> isInLog(id)));
      isUpgraded = seed % 2 == 0;
    }

    private boolean isInLog(TxId id) {
      return log.stream()
          .filter(batch -> batch.lastSeqno() >= id.seqno())
          .limit(1)
          .anyMatch(batch -> batch.term() == id.term());
    }

    void play() {
      elect(true);
      var accounts =
          Stream.of("a/1", "b/1", "c/1").map(name -> new Open.NewAccount(name, "EUR", 9999, null));
      submit(prepare(ADMIN, call(Ledger.OPEN, new Open(accounts.toList()))));
      commit();
      for (int step = 0; step < 300; step++) {
        if (step == 100) {
          isUpgraded = true;
          submit(prepare(ADMIN, new Operation.ServerWrite(List.of())));
          commit();
        }
        pass(random.nextLong(400));
        times.add(wall());
        act();
      }
      commit();
      finals.forEach(
          (query, span) -> assertThat(read(query)).as("seed %d, %s", seed, query).isEqualTo(span));
      requireAdjacentSpansToHoldEachPaymentOnce();
    }

    private void act() {
      switch (random.nextInt(20)) {
        case 0 -> wallMillis += anyLength() * (random.nextBoolean() ? 1 : -1);
        case 1 -> pass(anyLength());
        case 2 -> elect(random.nextBoolean());
        case 3 -> seal();
        case 4, 5, 6 -> commit();
        case 7, 8, 9 -> ask();
        case 10 -> heldUp.add(payment());
        case 11 -> submit(heldUp.isEmpty() ? payment() : heldUp.removeFirst());
        case 12 -> clock.ledger().advanceTo(random.nextBoolean() ? wallMillis : 0);
        default -> submit(payment());
      }
      clock.update("self", List.of("self"));
    }

    private void requireAdjacentSpansToHoldEachPaymentOnce() {
      List<Instant> ends = new ArrayList<>(new TreeSet<>(times));
      ends.removeIf(_ -> random.nextInt(8) > 0);
      ends.add(null);
      List<TxId> listed = new ArrayList<>();
      Instant since = null;
      Span before = null;
      for (Instant until : ends) {
        Span span = read(between(since, until));
        if (before != null) {
          assertThat(span.opening).as("seed %d", seed).isEqualTo(before.closing);
        }
        span.entries.stream()
            .filter(entry -> entry.kind().equals("transfer"))
            .forEach(entry -> listed.add(entry.txid()));
        since = until;
        before = span;
      }
      assertThat(listed).as("seed %d", seed).isEqualTo(paid);
    }

    private void ask() {
      Instant one = times.get(random.nextInt(times.size()));
      Instant recent = times.get(Math.max(0, times.size() - 1 - random.nextInt(20)));
      var query = one.isBefore(recent) ? between(one, recent) : between(recent, one);
      Span span = read(query);
      if (span.isFinal && isUpgraded) {
        finals.putIfAbsent(query, span);
      }
    }

    private static Statements.Query between(Instant since, Instant until) {
      return new Statements.Query("a/1", null, null, since, until, null, 40);
    }

    private Span read(Statements.Query first) {
      List<Entry> entries = new ArrayList<>();
      try (Snapshot state = store.committedSnapshot()) {
        for (Statements.Query query = first; ; ) {
          var result = preparer.query(state, state, ADMIN, call(Ledger.STATEMENT, query));
          var page = Json.read(result.json(), Statements.Page.class);
          entries.addAll(page.entries());
          if (!page.more()) {
            return new Span(entries, page.opening(), page.closing(), page.provisional() == null);
          }
          query = query.at(page.next());
        }
      }
    }

    /** The new leader has some of what was Pending, and its window has only the end of its log. */
    private void elect(boolean isColdStart) {
      log.subList(random.nextInt(committed, log.size() + 1), log.size()).clear();
      int drained = random.nextBoolean() ? committed : random.nextInt(committed + 1);
      var engine = new MemoryEngine();
      log.subList(0, drained).forEach(batch -> engine.apply(List.of(batch)));
      store = new Store(engine, new WindowLimits(10_000, 1 << 24, 256));
      log.subList(drained, log.size()).forEach(store::apply);
      paid.removeIf(id -> id.seqno() > store.head().seqno());
      heldUp.clear();
      log.add(TxBatch.empty(new TxId(++term, store.head().seqno() + 1)));
      store.apply(log.getLast());
      commit();
      sequencer = new Sequencer<>(store, term, this);
      if (isColdStart) {
        clock = new MajorityClock(this::wall, () -> nanos);
        clock.update("self", List.of("self"));
      }
    }

    private void seal() {
      try (Snapshot state = store.committedSnapshot()) {
        Operation seal = periods.seal(state, new PeriodKeeper.Facts(wallMillis, 0, false));
        if (seal != null) {
          submit(prepare(ADMIN, seal));
        }
      }
    }

    private void commit() {
      store.commit(store.head());
      committed = log.size();
    }

    private Prepared<Boolean> payment() {
      String other = random.nextBoolean() ? "b/1" : "c/1";
      boolean pays = random.nextBoolean();
      var transfer =
          new Transfer(
              pays ? "a/1" : other, pays ? other : "a/1", random.nextInt(1, 9), "EUR", null);
      return prepare(
          new Principal(transfer.from().substring(0, 1), Role.MEMBER),
          call(Ledger.TRANSFER, transfer));
    }

    private static Operation.Call call(String procedure, Object arguments) {
      return new Operation.Call(procedure, Json.write(arguments));
    }

    private Prepared<Boolean> prepare(Principal caller, Operation operation) {
      try (Snapshot head = store.snapshot()) {
        return preparer.prepare(head, Request.of(caller, operation), caller.role() == Role.MEMBER);
      }
    }

    private void submit(Prepared<Boolean> run) {
      sequencer.submit(run);
      for (sequencer.flush(0); !reruns.isEmpty(); sequencer.flush(0)) {
        Rerun<Boolean> rerun = reruns.removeFirst();
        rerun.run();
        sequencer.resume(rerun);
      }
    }

    private long anyLength() {
      return random.nextLong(STEP_MILLIS[random.nextInt(STEP_MILLIS.length)]);
    }

    private void pass(long millis) {
      wallMillis += millis;
      nanos += millis * 1_000_000;
    }

    private Instant wall() {
      return Instant.ofEpochMilli(wallMillis);
    }

    @Override
    public boolean keepsDatesInOrder() {
      return isUpgraded;
    }

    @Override
    public long dateAfter(long latestMillis, long wall) {
      return clock.ledger().dateAfter(latestMillis);
    }

    @Override
    public void append(TxBatch batch) {
      log.add(batch);
    }

    @Override
    public void outcome(Boolean isPayment, Outcome outcome) {
      assertThat(outcome).as("seed %d", seed).isInstanceOf(Outcome.Applied.class);
      if (isPayment) {
        paid.add(((Outcome.Applied) outcome).id());
      }
    }

    @Override
    public void rerun(Rerun<Boolean> rerun) {
      reruns.add(rerun);
    }
  }
}
