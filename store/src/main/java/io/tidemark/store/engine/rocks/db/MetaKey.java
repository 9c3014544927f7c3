package io.tidemark.store.engine.rocks.db;

import java.nio.ByteBuffer;

/** Every kind of record in {@link Column#META}, by the byte that its keys start with. */
public enum MetaKey {
  /** The {@link StateHeader}. */
  HEAD('h'),
  /** One undo run, under its last sequence number. */
  UNDO_RUN('u'),
  /** The last flush's number, and the files that it may not have ingested yet. */
  STAGED_FILES('g'),
  /** One of the marks by which a lost table's versions are known, under its slot. */
  FLUSH_MARK('m'),
  /** The date before which release 0.1.0 may have forgotten. It also left records t and s. */
  REQUEST_FLOOR('e'),
  /** Present once the IDs of the payments that release 0.1.0 forgot have been taken back. */
  PAYMENTS_RECALLED('p'),
  /** The latest date among the request IDs of each group of callers. */
  LATEST_DATES('d'),
  /** The seed of the filter of undated request IDs, which ties that file to this state. */
  UNDATED_FILTER('U'),
  /** One segment of the record, under its number. */
  SEGMENT('r'),
  /** A piece of the filter of the owners in a group of segments, under the number that ends it. */
  OWNERS('O'),
  /** The last flush that kept those filters, and the first segment for which they speak. */
  OWNERS_COVERED('o'),
  /** One finished file of the record, under its number. */
  RECORD_FILE('R'),
  /** How much of the record's open file is durable. It is absent until the files have begun. */
  OPEN_RECORD_FILE('Q'),
  /** As {@link #OWNERS}, for a group of the record's files. */
  FILE_OWNERS('W'),
  /** One file of large values, under its number. */
  VALUE_FILE('V'),

  /** What holds for all of those files. It is absent until they have begun. */
  VALUE_LIST('v'),

  /** The bytes of big values that writes have ever replaced, under a column's name. */
  DEAD_BYTES('x'),
  /** The same count as it was when the last compaction of that whole column began. */
  RECLAIMED_BYTES('X'),
  /** The greatest keys under one prefix. */
  FRONTIER('f'),
  /** Present once there are too many prefixes to follow another. */
  FRONTIERS_FULL('F');

  private final byte code;

  MetaKey(char code) {
    this.code = (byte) code;
  }

  /** The key of a kind that has one record, and the least key of any other kind. */
  public byte[] key() {
    return new byte[] {code};
  }

  public byte[] key(long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(code).putLong(number).array();
  }

  public byte[] key(byte[] suffix) {
    return ByteBuffer.allocate(1 + suffix.length).put(code).put(suffix).array();
  }

  /** Just past every key of this kind. */
  byte[] end() {
    return new byte[] {(byte) (code + 1)};
  }
}
