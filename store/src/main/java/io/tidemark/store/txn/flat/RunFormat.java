package io.tidemark.store.txn.flat;

/**
 * The constants of a run's bytes. Numbers have a fixed width, so that the sequencer reads each with
 * one instruction: eight bytes where they are in capitals, and otherwise four.
 *
 * <pre>
 * run      = header, caller, procedure, packed request ID, key of the request's row, body,
 *            [EXPIRY, EARLIEST DATE], [call], key*
 * call     = sized arguments, sized (sized request ID, first attempt, sized serial)
 * key      = HEAD, stored key, [value], [date's offset], [TERM, SEQNO, fetched value],
 *            [sized predicted value], [adds]
 * value    = length, bytes | DELTA, delta | index among the attached
 * head     = the key's shape, its length and the flags
 * adds     = SUM, [MIN], [MAX], [length, bound*]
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

  // Where the header has its fields. Those that seldom differ lie together, which compresses best.
  static final int CODE = 0;
  static final int TERM = 8;
  static final int SEQNO = 16;
  static final int MILLIS = 24;

  /** Those of the caller, the procedure, the request ID and its key, in two bytes each. */
  static final int LENGTHS = 32;

  static final int ROLE = 40;
  static final int VERDICT = 41;
  static final int PARTS = 42;
  static final int BODY_LENGTH = 43;
  static final int KEYS = 47;
  static final int RUN_NANOS = 51;
  static final int FINGERPRINT = 55;
  static final int HEADER_BYTES = 63;

  // The parts that a run may have.
  static final int WITH_CALL = 1;
  static final int WITH_TIMES = 2;

  /** In place of a value's length. */
  static final int DELTA = -1;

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
