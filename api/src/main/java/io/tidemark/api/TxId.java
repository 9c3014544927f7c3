package io.tidemark.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/**
 * Names one transaction, and the version of the store that it produced. Sequence numbers are reused
 * after a rollback, so only the pair identifies anything. IDs order by term, then sequence number.
 */
public record TxId(long term, long seqno) implements Comparable<TxId> {
  /** The version of an empty store, before any transaction. */
  public static final TxId ZERO = new TxId(0, 0);

  private static final int MAX_DIGITS = 18;

  public TxId {
    if (term < 0 || seqno < 0) {
      throw TidemarkException.badRequest("a transaction ID has no negative part");
    }
  }

  /** Reads the form {@code TERM.SEQNO}, such as {@code 2.451}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static TxId parse(String text) {
    int dot = text.indexOf('.');
    long term = digits(text, 0, dot);
    long seqno = digits(text, dot + 1, text.length());
    if (term < 0 || seqno < 0) {
      throw TidemarkException.badRequest(
          "a transaction ID looks like 2.451, not " + Bytes.utf8(text));
    }
    return new TxId(term, seqno);
  }

  /** The number that this part of the text spells in 1 to 18 ASCII digits, or else -1. */
  private static long digits(String text, int from, int to) {
    if (to <= from || to - from > MAX_DIGITS) {
      return -1;
    }
    long number = 0;
    for (int i = from; i < to; i++) {
      int digit = text.charAt(i) - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      number = 10 * number + digit;
    }
    return number;
  }

  @Override
  public int compareTo(TxId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(seqno, other.seqno);
  }

  @JsonValue
  @Override
  public String toString() {
    return term + "." + seqno;
  }
}
