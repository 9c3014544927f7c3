package io.tidemark.server.front.admission;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * One identity's writes that this node has forwarded and the leader has not answered. The leader
 * cannot stop reading a link that all identities share, so a flood waits in its lane here instead,
 * and goes on one write for each answer.
 */
public final class Credit {
  /** Enough for 60,000 writes a second over a round trip of 64 ms. */
  static final int WRITES = 4096;

  private final AtomicInteger unanswered = new AtomicInteger();

  Credit() {}

  public void sent() {
    unanswered.incrementAndGet();
  }

  public void answered() {
    unanswered.decrementAndGet();
  }

  int room() {
    return WRITES - unanswered.get();
  }
}
