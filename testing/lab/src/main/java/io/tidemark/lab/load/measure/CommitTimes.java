package io.tidemark.lab.load.measure;

import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * When a driver first knew each transaction to be Committed: at the first reply for it, or for any
 * later one. With busy banks beside the leader, that is within a millisecond or two of the commit.
 * Thread-safe.
 */
public final class CommitTimes {
  private static final long GRAIN_NANOS = 1_000_000;

  /** At least two minutes' worth. An older transaction is given the oldest time that is kept. */
  private static final int MOST_GRAINS = 120_000;

  /** For each millisecond that brought news, the first sequence number that was new in it. */
  private final ConcurrentNavigableMap<Long, Long> nanosByFirstSeqno =
      new ConcurrentSkipListMap<>();

  private volatile long newestSeqno;
  private long grainNanos;
  private int grains;

  public void note(long seqno, long answeredNanos) {
    if (seqno > newestSeqno) {
      advance(seqno, answeredNanos);
    }
  }

  /** The time of a transaction's commit, or {@code otherwise} if no reply has shown it yet. */
  public long timeOf(long seqno, long otherwise) {
    if (seqno > newestSeqno) {
      return otherwise;
    }
    Map.Entry<Long, Long> grain = nanosByFirstSeqno.floorEntry(seqno);
    return (grain != null ? grain : nanosByFirstSeqno.firstEntry()).getValue();
  }

  private synchronized void advance(long seqno, long nanos) {
    if (seqno <= newestSeqno) {
      return;
    }
    if (grains == 0 || nanos - grainNanos >= GRAIN_NANOS) {
      nanosByFirstSeqno.put(newestSeqno + 1, nanos);
      grainNanos = nanos;
      if (++grains > MOST_GRAINS) {
        nanosByFirstSeqno.pollFirstEntry();
        grains--;
      }
    }
    newestSeqno = seqno;
  }
}
