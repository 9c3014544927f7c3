package io.tidemark.api.procedure;

import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import java.util.List;
import java.util.stream.Stream;

/** An ordered map of byte keys to byte values. Its name and layout are fixed once it holds data. */
public record Table(String name, Layout layout, ReadRule readRule, List<Index> indexes) {
  /** The server's list of revocations. Procedures use it through {@link Reader#isRevoked}. */
  public static final Table REVOKED = of("sys.revoked", Layout.LARGE);

  /** The server's list of sealed periods, oldest first. Each seal adds a row, which stays. */
  public static final Table PERIODS = of("sys.periods", Layout.LARGE);

  /** The server's record of the rows from before release 0.3.0 that it has given receipts for. */
  public static final Table RESTATED = of("sys.restated", Layout.RECORD);

  private static final String SETTINGS_PREFIX = "sys.set.";

  /** How the table is used, which decides how it is stored and cached. */
  public enum Layout {
    /** Values of a few dozen bytes that change often, such as balances. */
    SMALL,
    /** Values of any size that change seldom. */
    LARGE,
    /** Values that are written once and seldom read, under keys of the application's choice. */
    APPEND,
    /**
     * What has happened, such as payments. Rows are only {@linkplain Transaction#append appended},
     * are read in commit order, and can leave the nodes' disks for the archive. The table takes no
     * index. An {@code APPEND} table may be declared anew as this, and keeps its rows.
     */
    RECORD
  }

  public Table {
    Names.require("table", name);
    indexes = List.copyOf(indexes);
    if (layout == Layout.RECORD && !indexes.isEmpty()) {
      throw TidemarkException.badRequest(
          "record table " + name + " takes no index; append a row for each owner that looks it up");
    }
  }

  /** A table without indexes, whose keys members read under {@link ReadRule#OWNER}. */
  public static Table of(String name, Layout layout) {
    return new Table(name, layout, ReadRule.OWNER, List.of());
  }

  /**
   * A table named {@code sys.set.NAME}, for the few rows that most transactions read and hardly any
   * write, such as which banks are frozen. A {@code get} of one costs next to nothing. In return a
   * write makes every transaction in flight run again, so let only operators write.
   */
  public static Table settings(String name) {
    return of(SETTINGS_PREFIX + name, Layout.LARGE);
  }

  /** Whether {@link #settings} made this table. */
  public boolean holdsSettings() {
    return name.startsWith(SETTINGS_PREFIX) && layout == Layout.LARGE;
  }

  public Table readableBy(ReadRule rule) {
    return new Table(name, layout, rule, indexes);
  }

  public Table withIndex(Index index) {
    return new Table(
        name, layout, readRule, Stream.concat(indexes.stream(), Stream.of(index)).toList());
  }
}
