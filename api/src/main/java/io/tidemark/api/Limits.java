package io.tidemark.api;

/** Sizes past which a request is refused, with no effect. */
public final class Limits {
  public static final int NAME_CHARS = 64;
  public static final int REQUEST_ID_BYTES = 128;
  public static final int KEY_BYTES = 1024;
  public static final int VALUE_BYTES = 1 << 20;

  /** One request on the wire, arguments included. */
  public static final int REQUEST_BYTES = 4 << 20;

  /** The calls in one {@code POST /v1/calls}. */
  public static final int REQUEST_CALLS = 10_000;

  /** Their results together. A call whose result does not fit is told to ask again. */
  public static final int REQUEST_RESULTS_BYTES = 4 << 20;

  /** A procedure's result as JSON. It is stored, unless the call only read. */
  public static final int RESULT_BYTES = 64 << 10;

  /** The result of a procedure that is asked as a query, which is never stored. */
  public static final int QUERY_RESULT_BYTES = 1 << 20;

  /** Keys and values that one transaction writes, index entries included. */
  public static final int TRANSACTION_BYTES = 8 << 20;

  /** Keys that one transaction reads, and, apart from those, keys that it writes. */
  public static final int TRANSACTION_KEYS = 50_000;

  /** The ranges that one transaction reads. */
  public static final int TRANSACTION_RANGES = 1_000;

  /** Rows in one page of a scan, and keys in one multi-get. */
  public static final int PAGE_ROWS = 10_000;

  /** Rows in one page of a scan that asks for them packed. */
  public static final int PACKED_PAGE_ROWS = 100_000;

  /** A page of a scan ends once it holds this much. */
  public static final int PAGE_BYTES = 2 << 20;

  private Limits() {}

  /** Refuses a size past its limit, naming both. */
  public static void require(String what, long size, long limit) {
    if (size > limit) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE, "%s is %d, over the limit of %d".formatted(what, size, limit));
    }
  }
}
