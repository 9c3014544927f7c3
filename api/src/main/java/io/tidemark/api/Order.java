package io.tidemark.api;

/** The direction of a scan. Keys compare by their unsigned bytes. */
public enum Order {
  /** From the least key up. */
  FORWARD,
  /** From the greatest key down. */
  REVERSE;

  public static Order of(boolean reverse) {
    return reverse ? REVERSE : FORWARD;
  }
}
