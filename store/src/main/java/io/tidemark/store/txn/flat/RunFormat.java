package io.tidemark.store.txn.flat;

/**
 * The constants of a run's bytes. Numbers are variable-length, but take eight bytes where they are
 * in capitals, and text and bytes are sized.
 *
 * <pre>
 * run      = code, term, seqno, millis, life, earliest date, run nanos, envelope, [call], count, key*
 * envelope = role, caller, verdict, procedure, packed request ID,
 *            [eight bytes of fingerprint, key of the request's row], body, WITH_CALL or 0
 * call     = arguments, sized (request ID, first attempt, serial)
 * key      = head, stored key, [value], [date's offset], [term, SEQNO, fetched value],
 *            [predicted value], [adds]
 * head     = eight bytes: the key's shape, its length and the flags
 * adds     = SUM, [MIN], [MAX], [sized bound*]
 * bound    = NEW_BOUND, a {@link BoundCodec}'s bytes | where in the run those bytes already are
 * </pre>
 *
 * <p>A rewrite of a large value crosses a link about once, and not three times. The value is a
 * {@link Delta} from the call's arguments, and the fetched value one from that. In a run that
 * crosses no link, a long value is only an index into {@link RunBytes#attached}.
 *
 * <p>The code identifies the program that made the run, and so this format too. Nothing after it is
 * read unless it matches, so the format may change with any build. A key's hash is not sent, since
 * each process has a secret seed of its own.
 */
final class RunFormat {
  /** The verdict of a run that is refused or is a duplicate, and so becomes no transaction. */
  static final int NO_VERDICT = 0;

  static final int WITH_CALL = 1;

  // The flags of a key.
  static final int READS_VALUE = 1;
  static final int READS_VERSION = 1 << 1;

  /** The key was looked up in the run's snapshot. */
  static final int FETCHED = 1 << 2;

  static final int FOUND = 1 << 3;

  /** The run put a value or, without {@link #PUT}, deleted the key. */
  static final int SET = 1 << 4;

  static final int PUT = 1 << 5;
  static final int ADD = 1 << 6;
  static final int DATED = 1 << 7;

  /** The run did not start from the fetched value, but from one that its rerun predicted. */
  static final int PREDICTED = 1 << 8;

  static final int PREDICTED_ABSENT = 1 << 9;
  static final int VALUE_ATTACHED = 1 << 10;
  static final int FETCHED_ATTACHED = 1 << 11;

  /** The fetched value is eight bytes, which follow as they are. */
  static final int FETCHED_COUNTER = 1 << 12;

  // The limits of a key's adds, which are all its bounds together. The bounds themselves follow
  // only if there are limits, and are read only to give the reason for a decline.
  static final int HAS_MIN = 1 << 13;
  static final int HAS_MAX = 1 << 14;
  static final int MUST_EXIST = 1 << 15;
  static final int LIMITS = HAS_MIN | HAS_MAX | MUST_EXIST;

  // Where a key's head has its other parts.
  static final int LENGTH_SHIFT = 16;
  static final int SHAPE_SHIFT = 40;

  static final int NEW_BOUND = 0;

  private RunFormat() {}
}
