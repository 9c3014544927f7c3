package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.Row;
import io.tidemark.api.Tuple;
import io.tidemark.api.TxId;
import io.tidemark.client.Snapshot;
import io.tidemark.lab.load.Application;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Population;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;

/**
 * Scans that page through the accounts' whole records, bank after bank, at an even pace. Each
 * account must come once, no row may be newer than the pin, and a bank must read the same at one
 * version on every node. Thread-safe.
 */
final class RecordAudit {
  private record Reading(TxId version, int bank) {}

  /** A scan looks at the clock after so many bytes. */
  private static final int STEP_BYTES = 64 << 10;

  private final Load load;
  private final Duration length;
  private final AtomicInteger banksBegun = new AtomicInteger();
  private final Map<Reading, Long> checksums = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> bytesByNode = new ConcurrentSkipListMap<>();
  private final LongAccumulator mostLateNanos = new LongAccumulator(Math::max, 0);

  /** Each scan lasts for {@code length}. */
  RecordAudit(Load load, Duration length) {
    this.load = load;
    this.length = length;
  }

  /** Runs one scan on the caller's thread. */
  void scan(String node, Snapshot snapshot, double bytesPerSecond) {
    var pace = new Pace(bytesByNode.computeIfAbsent(node, _ -> new LongAdder()), bytesPerSecond);
    int banks = load.shared().population().banks();
    while (readBank(snapshot, banksBegun.getAndIncrement() % banks, pace)) {}
  }

  void report(ObjectNode summary) {
    summary.put("audit_late_max_ms", mostLateNanos.get() / 1_000_000);
    ObjectNode byNode = summary.putObject("audit_mb_per_s_by_node");
    bytesByNode.forEach(
        (node, bytes) -> byNode.put(node, Figures.rounded(bytes.sum() / 1e6 / length.toSeconds())));
  }

  /** Returns false once the scan's time is up. */
  private boolean readBank(Snapshot snapshot, int bank, Pace pace) {
    String table = Application.of(load.shared().traffic()).schema().accounts();
    TxId pinned = snapshot.version();
    var checksum = new CRC32C();
    int count = 0;
    for (Row row : snapshot.scan(table, Tuple.of(Population.name(bank)).range())) {
      var expected = new Account(bank, count++);
      if (!row.key().asUtf8().equals(expected.name()) || row.version().seqno() > pinned.seqno()) {
        load.violations()
            .add(
                "at %s an audit expected %s, and found %s of %s"
                    .formatted(pinned, expected.name(), row.key(), row.version()));
        return false;
      }
      checksum.update(row.value().array());
      if (!pace.took(row.key().length() + row.value().length())) {
        return false;
      }
    }
    long first = checksums.computeIfAbsent(new Reading(pinned, bank), _ -> checksum.getValue());
    if (count < load.shared().population().accounts(bank) || first != checksum.getValue()) {
      load.violations()
          .add(
              "at %s the %d accounts of %s are too few, or differ from an earlier reading"
                  .formatted(pinned, count, Population.name(bank)));
      return false;
    }
    return true;
  }

  /** Holds one scan to its schedule, and notes how far it falls behind. */
  private final class Pace {
    private final long startNanos = System.nanoTime();
    private final LongAdder nodeBytes;
    private final double bytesPerSecond;
    private double dueNanos;
    private int uncountedBytes;

    Pace(LongAdder nodeBytes, double bytesPerSecond) {
      this.nodeBytes = nodeBytes;
      this.bytesPerSecond = bytesPerSecond;
    }

    /** Waits until the next bytes are due, and says whether there is time left. */
    boolean took(int bytes) {
      uncountedBytes += bytes;
      if (uncountedBytes < STEP_BYTES) {
        return true;
      }
      nodeBytes.add(uncountedBytes);
      dueNanos += uncountedBytes * 1e9 / bytesPerSecond;
      uncountedBytes = 0;
      long elapsedNanos = System.nanoTime() - startNanos;
      mostLateNanos.accumulate(elapsedNanos - (long) dueNanos);
      LockSupport.parkNanos((long) dueNanos - elapsedNanos);
      return elapsedNanos < length.toNanos() && !Thread.currentThread().isInterrupted();
    }
  }
}
