package io.tidemark.store.data.batch;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.store.data.Space;

/**
 * The constants of a batch's payload. Numbers are variable-length, and signed ones are zigzagged.
 *
 * <pre>
 * payload     = version, millis, transaction*
 * transaction = [envelope], write*, END
 * envelope    = tag, signed millis since the payload's, caller, name of the procedure,
 *               [sized packed request ID, eight bytes of fingerprint], [sized body]
 * caller      = role, name
 * write       = tag, [table less LONG_TABLE], [sized key prefix], key, [value], [prior]
 * key         = (2 * name + 1)*, 2 * length, bytes
 * name        = index among this payload's names; the next unused index adds a sized name
 * value       = sized bytes, or for a COUNTER a signed number
 * prior       = terms back, seqnos back, and for a COUNTER the signed amount added, or else
 *               bytes shared with the value's start, bytes shared with its end, sized middle
 * </pre>
 *
 * <p>A write's tag is its kind, what it says of its prior, and the index of its table among this
 * payload's. The next unused index adds the table's key prefix. Each name in a key stands for
 * itself and a slash. An envelope's tag has no kind, and holds the {@link
 * io.tidemark.store.data.Verdict}, and whether a request ID and a body follow.
 *
 * <p>The prior is what the write replaced. History needs it on every replica, and a few bytes on
 * the wire spare each of them a read. It is optional: a replica looks up what it is not told.
 *
 * <p>The rows that remember a request are not sent. Every reader makes them from the envelope.
 *
 * <p>In {@link #DATED_VERSION} the payload's time is the date of all its transactions, and is never
 * earlier than that of a payload before it. It is stored doubled, plus one if the first transaction
 * writes it to the row {@link #DATE_KEY}. That row is not sent either. {@link #VERSION} has a plain
 * wall-clock time, as release 0.2.0 wrote it.
 *
 * <p>Release 0.1.0 wrote {@link #FIRST_VERSION}. It has no envelopes, names, counters or stamps; a
 * table's index always follows the tag, and a key is sized.
 */
final class BatchFormat {
  static final int DATED_VERSION = 3;
  static final int VERSION = 2;
  static final int FIRST_VERSION = 1;

  static final Bytes DATE_KEY = Bytes.wrap(Space.of(LedgerTime.TABLE).key(LedgerTime.LATEST));

  static final int END = 0;
  static final int PUT = 1;
  static final int DELETE = 2;

  /** A put of eight bytes that, read as a number, are shorter. */
  static final int COUNTER = 3;

  static final int KIND_MASK = 3;

  static final int PRIOR_ABSENT = 4;
  static final int PRIOR_PATCH = 8;

  /** The key is new, and lacks its stamp: this transaction's, with the next row number. */
  static final int STAMPED = 12;

  static final int PRIOR_MASK = 12;

  static final int TABLE_SHIFT = 4;
  static final int LONG_TABLE = 15;

  static final int VERDICT_SHIFT = 2;
  static final int VERDICT_MASK = 7;
  static final int HAS_REQUEST_ID = 32;
  static final int HAS_BODY = 64;

  /** How many of a key's first parts may be names, as the two banks of a payment are. */
  static final int NAMES_IN_KEY = 2;

  private BatchFormat() {}
}
