package io.tidemark.lab.size;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.lab.load.check.Violations;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.window.Span;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * An engine that is given many small segments, through its usual flushes and merges. Nothing is
 * retired. Transaction N pays payee N modulo {@link #PAYEES}, so every answer can be checked.
 */
final class AgedStore implements AutoCloseable {
  static final int PAYEES = 180;

  private static final Space PAYMENTS = new Space(Family.RECORD, "payments");

  /** Is paid by the first transaction, and never again. */
  private static final Bytes QUIET = Bytes.utf8("quiet/");

  private static final int PAGE_ROWS = 100;
  private static final int PAYMENT_BYTES = 40;
  private static final int MEASURED_SEGMENTS = 20;
  private static final int ROUNDS = 5;

  private final Path folder;
  private final EngineOptions options;
  private final int paymentsPerSegment;
  private final long seed;
  private final SplittableRandom random;
  private final Violations violations;
  private final BatchWriter writer = new BatchWriter();
  private Engine engine;
  private long period;
  private long firstDaysPayments;

  AgedStore(
      Path folder,
      EngineOptions options,
      int paymentsPerSegment,
      long seed,
      Violations violations) {
    this.folder = folder;
    this.options = options;
    this.paymentsPerSegment = paymentsPerSegment;
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.violations = violations;
    this.engine = RocksEngine.open(folder, options);
  }

  void liveADay(int segments) {
    for (int i = 0; i < segments; i++) {
      addSegment();
    }
    firstDaysPayments = firstDaysPayments == 0 ? head() : firstDaysPayments;
  }

  /** What each kind of work costs now, in microseconds. Measuring writes adds a few segments. */
  Map<String, Double> costs() throws IOException {
    Map<String, Double> costs = new LinkedHashMap<>();
    costs.put("write_cpu_us", writeMicros());
    costs.put(
        "oldest_page_us", micros(100, () -> readPage(random.nextLong(firstDaysPayments / 2))));
    costs.put("quiet_owner_us", micros(200, this::readQuietOwner));
    costs.put("empty_poll_us", micros(2000, () -> readPage(head())));
    costs.put("old_payment_us", micros(2000, this::getOldPayment));
    costs.put(
        "old_request_id_us", micros(2000, () -> lookUp(1 + random.nextLong(firstDaysPayments))));
    costs.put(
        "new_request_id_us",
        micros(20_000, () -> lookUp(random.nextLong(head() + 1, Long.MAX_VALUE))));
    costs.put("restart_us", micros(1, this::restart));
    return costs;
  }

  @Override
  public void close() {
    engine.close();
  }

  /** The end of a period ends a file of the record, however small. */
  private void addSegment() {
    long first = head() + 1;
    var horizon = new Horizon(++period, 0, 0, 0, TxId.ZERO, 0, 0, 0, List.of());
    writer.beginDated(1, first, 0, false);
    for (long seqno = first; seqno < first + paymentsPerSegment; seqno++) {
      var payer = new Principal(payerOf(seqno), Role.MEMBER);
      writer.describe(
          new Envelope(0, payer, "", idOf(seqno), seqno), Verdict.RETURNED, Bytes.EMPTY);
      writer.insert(keyOf(seqno), valueOf(seqno));
      if (seqno == 1) {
        writer.insert(PAYMENTS.key(RecordKey.of(QUIET, seqno, 1)), valueOf(seqno));
      }
      if (seqno == first + paymentsPerSegment - 1) {
        writer.write(Space.of(Horizon.TABLE).key(Horizon.KEY), Json.write(horizon).array());
      }
      writer.endTransaction();
    }
    engine.apply(List.of(writer.seal()));
    engine.flush();
    engine.maintain();
  }

  /** The processor time for each payment, of this thread and of the engine's. */
  private double writeMicros() throws IOException {
    Usage before = Usage.now();
    long ownNanos = -ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int i = 0; i < MEASURED_SEGMENTS; i++) {
      addSegment();
    }
    ownNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    Usage after = Usage.now();
    long engineNanos =
        Stream.of("flush", "rocksdb", "upkeep")
            .mapToLong(threads -> after.cpuNanosSince(before, threads))
            .sum();
    return (ownNanos + engineNanos) / 1e3 / MEASURED_SEGMENTS / paymentsPerSegment;
  }

  /** Reads the next payments after a transaction to the payee of the one that follows it. */
  private void readPage(long after) {
    List<Long> expected =
        LongStream.iterate(after + 1, seqno -> seqno <= head(), seqno -> seqno + PAYEES)
            .limit(PAGE_ROWS)
            .boxed()
            .toList();
    require(page(RecordKey.after(payeeOf(after + 1), after)).equals(expected), "page after", after);
  }

  private void readQuietOwner() {
    require(page(RecordKey.after(QUIET, 0)).equals(List.of(1L)), "quiet owner's page after", 0);
  }

  private List<Long> page(KeyRange range) {
    Span span = Span.of(PAYMENTS, range);
    List<Long> seqnos = new ArrayList<>();
    try (View view = engine.view();
        Cursor rows = view.scan(span.from().array(), span.to().array())) {
      while (seqnos.size() < PAGE_ROWS && rows.next()) {
        seqnos.add(Stamp.seqno(rows.key(), rows.key().length));
      }
    }
    return seqnos;
  }

  private void getOldPayment() {
    long seqno = 1 + random.nextLong(firstDaysPayments);
    try (View view = engine.view()) {
      require(
          new Versioned(1, seqno, valueOf(seqno)).equals(view.get(keyOf(seqno))), "payment", seqno);
    }
  }

  /** Looks for the request ID of a transaction, which is new if that is yet to come. */
  private void lookUp(long seqno) {
    try (View view = engine.view()) {
      Versioned row = view.get(RequestKeys.of(payerOf(seqno), idOf(seqno)));
      require(row == null ? seqno > head() : row.seqno() == seqno, "request ID of", seqno);
    }
  }

  private void restart() {
    engine.close();
    engine = RocksEngine.open(folder, options);
  }

  /** The median of a few rounds' mean times. */
  private static double micros(int timesInRound, Runnable work) {
    double[] means = new double[ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      long start = System.nanoTime();
      for (int i = 0; i < timesInRound; i++) {
        work.run();
      }
      means[round] = (System.nanoTime() - start) / 1e3 / timesInRound;
    }
    Arrays.sort(means);
    return means[ROUNDS / 2];
  }

  private void require(boolean isRight, String what, long seqno) {
    if (!isRight) {
      violations.add("the store is wrong about the " + what + " " + seqno);
    }
  }

  private long head() {
    return engine.position().seqno();
  }

  private static String payerOf(long seqno) {
    return "bank-" + seqno / PAYEES % PAYEES;
  }

  private static Bytes payeeOf(long seqno) {
    return Bytes.utf8("bank-" + seqno % PAYEES + "/");
  }

  private static byte[] keyOf(long seqno) {
    return PAYMENTS.key(RecordKey.of(payeeOf(seqno), seqno, 0));
  }

  private byte[] valueOf(long seqno) {
    byte[] value = new byte[PAYMENT_BYTES];
    new SplittableRandom(seed + seqno).nextBytes(value);
    return value;
  }

  /** A UUID of version 4, packed. */
  private Bytes idOf(long seqno) {
    return RequestId.pack(Bytes.utf8(new UUID(seed << 16 | 0x4000, seqno).toString()));
  }
}
