package io.tidemark.replica.tail;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.Set;

/**
 * What is wanted of the log. Whatever nobody wants is passed over without being copied.
 *
 * @param tables those that are wanted by name
 * @param envelopes whether each transaction's caller, procedure and outcome are wanted
 */
public record Selection(Set<String> tables, boolean allTables, boolean envelopes) {
  public static final Selection NOTHING = rowsOf(Set.of());

  public Selection {
    tables = Set.copyOf(tables);
  }

  /** Only the rows of these tables. */
  public static Selection rowsOf(Set<String> tables) {
    return new Selection(tables, false, false);
  }

  /** Whole transactions with the rows of these tables or, if none is named, of all. */
  public static Selection transactionsOf(Set<String> tables) {
    return new Selection(tables, tables.isEmpty(), true);
  }

  public boolean has(String table) {
    return allTables || tables.contains(table);
  }

  /** Whether a span that wrote these tables may hold anything that is wanted. */
  boolean concerns(Set<String> written) {
    return allTables || !Collections.disjoint(tables, written);
  }

  boolean covers(Selection other) {
    return (envelopes || !other.envelopes)
        && (allTables || (!other.allTables && tables.containsAll(other.tables)));
  }

  Selection and(Selection other) {
    return covers(other)
        ? this
        : new Selection(
            Sets.union(tables, other.tables),
            allTables || other.allTables,
            envelopes || other.envelopes);
  }
}
