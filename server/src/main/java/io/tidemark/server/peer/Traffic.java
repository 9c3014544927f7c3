package io.tidemark.server.peer;

import java.util.concurrent.atomic.LongAdder;

/** One lane's totals since the start, over all peers. Bytes are counted before TLS. */
public final class Traffic {
  final LongAdder sent = new LongAdder();

  final LongAdder overflows = new LongAdder();

  Traffic() {}

  public long sentBytes() {
    return sent.sum();
  }

  /** Messages refused because a queue was full. */
  public long overflows() {
    return overflows.sum();
  }
}
