package io.tidemark.api.json;

/** The ways of reading, one for each of {@code Json}'s methods. */
public enum Strictness {
  EXACT,
  ARGUMENTS,
  STORED,
  KNOWN;

  /** Whether unknown fields are skipped, and a missing number is zero. */
  boolean isLenient() {
    return this == STORED || this == KNOWN;
  }
}
