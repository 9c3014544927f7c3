package io.tidemark.api.procedure;

import io.tidemark.api.Row;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A set of tables and the procedures that alone may write them. A node finds applications in its
 * jars through {@link java.util.ServiceLoader}.
 */
public interface Application {
  String name();

  List<Table> tables();

  List<Procedure<?>> procedures();

  /** The work that the leader starts by itself when its time comes. */
  default List<Sweep> sweeps() {
    return List.of();
  }

  /** What callers follow at {@code /v1/NAME/events}. Each of its tables has one type at most. */
  default List<EventType> events() {
    return List.of();
  }

  /**
   * The procedures that leave no row in the audit trail when an operator or administrator calls
   * them. That trail stays for good, so name those that are everyday traffic, such as a netting.
   */
  default Set<String> unaudited() {
    return Set.of();
  }

  /** What each node puts into its {@link RecordIndex} of the record tables; null for no index. */
  default @Nullable RecordIndexer recordIndexer() {
    return null;
  }

  /**
   * Adds a row of one of the application's record tables to named totals, which wrap around at 64
   * bits. The store keeps each period's totals for good, so an audit need not read the rows that
   * have left for the archive. A period has at most 10,000 names for each table, and a name at most
   * 1,024 bytes of UTF-8.
   */
  default void total(Table table, Row row, ObjLongConsumer<String> totals) {}
}
