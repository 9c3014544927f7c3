package io.tidemark.aeron;

/**
 * A message is a header and whole requests. A request is its length (2 bytes), kind, number of
 * legs, ID (16), a body, and the payment's message. The reply is the same header and one outcome
 * byte for each request.
 */
final class Wire {
  static final int TYPE = 0, COUNT = 1, ORIGIN = 2, SEQUENCE = 10, HEADER = 18, MAX_COUNT = 64;
  static final byte BATCH = 0, CHECK = 1;
  static final int KIND = 2, LEGS = 3, ID = 4, BODY = 20, VALUE_BYTES = 1304, BANKS = 180;

  /**
   * Bodies: from, to, amount | account, amount | hold ID, to | hold ID | account and change for
   * each leg | account, value.
   */
  static final byte TRANSFER = 0, HOLD = 1, CAPTURE = 2, RELEASE = 3, NETTING = 4, REWRITE = 5;

  static final int DONE = 1, DECLINED = 2, TABLE_FULL = 3, OUTCOME = 3, DUPLICATE = 4;
}
