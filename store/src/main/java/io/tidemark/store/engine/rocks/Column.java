package io.tidemark.store.engine.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.store.data.Family;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The kinds of record. All but one are column families of RocksDB. */
enum Column {
  /** The position, the list of undo runs, the request clock and the frontiers. */
  META("default"),
  SMALL("small"),
  LARGE("large"),
  APPEND("append"),
  REQUESTS("requests"),
  /** Undo runs of single writes. They stay in memory until a flush merges them. */
  YOUNG_UNDO("young-undo"),
  /** Merged undo runs. Keys only ascend, so files are never rewritten and are dropped whole. */
  UNDO("undo");

  private final String storedName;

  Column(String storedName) {
    this.storedName = storedName;
  }

  static Column ofKey(byte[] key) {
    return switch (Family.ofKey(key)) {
      case SMALL -> SMALL;
      case LARGE -> LARGE;
      case APPEND -> APPEND;
      case REQUESTS -> REQUESTS;
    };
  }

  static Column named(byte[] storedName) {
    return stored().stream()
        .filter(column -> Arrays.equals(column.storedName(), storedName))
        .findAny()
        .orElseThrow();
  }

  static List<Column> stored() {
    return Stream.of(values()).filter(Column::isStored).toList();
  }

  boolean isStored() {
    return this != YOUNG_UNDO;
  }

  /** Whether its rows are so many that a flush writes their file itself. */
  boolean isIngested() {
    return this == SMALL || this == APPEND || this == REQUESTS;
  }

  byte[] storedName() {
    return storedName.getBytes(UTF_8);
  }
}
