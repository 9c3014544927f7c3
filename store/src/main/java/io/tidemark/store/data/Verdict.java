package io.tidemark.store.data;

/** How a transaction ended, as the log and the request's row record it. */
public enum Verdict {
  /** It made its writes. The body is its result as JSON, if it has one. */
  RETURNED,
  /** It said no, and wrote nothing. The body is the reason, and then any details. */
  DECLINED,
  /** It took the request ID so that the request itself can never run. */
  CANCELLED,
  /** It only read. Its result was sent to the caller and is not kept. */
  READ;

  private static final Verdict[] ALL = values();

  public static Verdict ofCode(int code) {
    if (code < 1 || code > ALL.length) {
      throw new FormatException("a transaction has the unknown verdict " + code);
    }
    return ALL[code - 1];
  }

  @SuppressWarnings("EnumOrdinal")
  public // The order is part of the stored format.
  int code() {
    return ordinal() + 1;
  }
}
