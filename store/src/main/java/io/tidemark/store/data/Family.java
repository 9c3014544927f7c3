package io.tidemark.store.data;

import io.tidemark.api.procedure.Table;

/** Tables that are stored and tuned alike. A key's first byte is its family's ordinal. */
public enum Family {
  SMALL,
  LARGE,
  APPEND,
  /** The request IDs that release 0.1.0 stored. They are read, and no new ones are written. */
  REQUESTS,
  /** The rows appended to record tables, and long results. Each key ends in a {@link Stamp}. */
  RECORD,
  /** Request IDs that carry their own date, in order of it. They go once it is old enough. */
  DATED,
  /** The hashes of all other request IDs, which are kept for good. */
  UNDATED,
  /** The {@link RememberedKeys} of procedures, in order of generation. */
  REMEMBERED;

  private static final Family[] ALL = values();

  public static Family of(Table.Layout layout) {
    return switch (layout) {
      case SMALL -> SMALL;
      case LARGE -> LARGE;
      case APPEND -> APPEND;
      case RECORD -> RECORD;
    };
  }

  public static Family ofKey(byte[] key) {
    return ofCode(key[0]);
  }

  public static Family ofCode(byte code) {
    return ALL[code];
  }

  /** Whether its rows remember requests. They belong to no table, and have no history. */
  public boolean holdsRequests() {
    return this == REQUESTS || this == DATED || this == UNDATED;
  }

  @SuppressWarnings("EnumOrdinal") // The order is part of the stored format.
  public byte code() {
    return (byte) ordinal();
  }
}
