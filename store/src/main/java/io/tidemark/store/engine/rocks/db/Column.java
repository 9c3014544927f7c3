package io.tidemark.store.engine.rocks.db;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.store.data.Family;
import java.util.Arrays;
import java.util.List;

/** The kinds of record. Each is a column family of RocksDB. */
public enum Column {
  /** The position, the list of undo runs, the segments and the frontiers. */
  META("default"),
  SMALL("small"),
  LARGE("large"),
  APPEND("append"),
  /** The request IDs of release 0.1.0. No transaction adds to them, and nothing leaves. */
  REQUESTS("requests"),
  /** Appended rows, each behind the number of its segment. */
  RECORD("record"),
  /** Dated request IDs. Keys mostly ascend, so old files are dropped whole. */
  DATED("dated"),
  UNDATED("undated"),
  /** Keys that procedures remember for a while. An old generation's files are dropped whole. */
  REMEMBERED("remembered"),
  /** Merged undo runs. Keys only ascend, so files are never rewritten and are dropped whole. */
  UNDO("undo");

  private final String storedName;

  Column(String storedName) {
    this.storedName = storedName;
  }

  public static Column ofKey(byte[] key) {
    return switch (Family.ofKey(key)) {
      case SMALL -> SMALL;
      case LARGE -> LARGE;
      case APPEND -> APPEND;
      case REQUESTS -> REQUESTS;
      case RECORD -> RECORD;
      case DATED -> DATED;
      case UNDATED -> UNDATED;
      case REMEMBERED -> REMEMBERED;
    };
  }

  public static Column named(byte[] storedName) {
    return stored().stream()
        .filter(column -> Arrays.equals(column.storedName(), storedName))
        .findAny()
        .orElseThrow();
  }

  public static List<Column> stored() {
    return List.of(values());
  }

  /** Whether all of its new tables are ingested, and none comes from RocksDB's own flush. */
  public boolean isIngested() {
    return this == SMALL || this == APPEND || isWrittenOnce();
  }

  /** Whether no key of it is ever rewritten, so that its history needs no undo records. */
  public boolean isWrittenOnce() {
    return this == REQUESTS
        || this == RECORD
        || this == DATED
        || this == UNDATED
        || this == REMEMBERED;
  }

  /** Whether transactions may delete its rows. */
  public boolean hasDeletes() {
    return this == SMALL || this == LARGE || this == APPEND;
  }

  /** Whether it is merged in runs of like size, and not in levels. */
  public boolean isTiered() {
    return this == APPEND || this == REQUESTS || this == UNDATED;
  }

  public byte[] storedName() {
    return storedName.getBytes(UTF_8);
  }
}
