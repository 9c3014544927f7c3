package io.tidemark.server.transfer;

import java.time.Duration;

/** Says how long a reader of the archive may go on, from how fast it gets through its work. */
public interface ReplayPace {
  /** Starts the clock again. */
  void begin();

  /** Takes how much is left to do, in any one unit. */
  void noteLeft(long work);

  /** How much longer the next progress may take. Zero once the reader should give up. */
  Duration patience();
}
