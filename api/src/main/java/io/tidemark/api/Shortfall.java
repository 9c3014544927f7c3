package io.tidemark.api;

/**
 * A counter that made a transaction decline.
 *
 * @param key the counter's key, as text
 * @param amount how far below its bound it would have been left
 */
public record Shortfall(String key, long amount) {
  /** A decline names no more than the first this many. */
  public static final int MOST = 200;
}
