package io.tidemark.api.procedure;

import io.tidemark.api.Bytes;
import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns the committed writes of one table into events, which callers follow as JSON. Nothing more
 * is stored for them: each node makes them from its log when somebody asks. So both functions must
 * depend on their argument alone, and must read the rows that earlier versions wrote.
 *
 * @param name the events' {@code type}. Several tables may share one
 * @param fields gives a record or a map. The node adds {@code type}, {@code txid} and {@code
 *     cursor} to its fields
 * @param readRule whoever it lets read an event's {@code audience} key sees the event
 */
public record EventType(
    String name,
    Table table,
    Function<RowChange, Object> fields,
    ReadRule readRule,
    Audience audience) {
  /** The type of the lines that carry only a cursor, which no application may use. */
  public static final String HEARTBEAT = "heartbeat";

  /** Says whom a write concerns. */
  @FunctionalInterface
  public interface Audience {
    /** The row's own key. A node that is given this need not look at the value. */
    Audience OF_KEY = RowChange::key;

    /** The key that the rule is asked about, or null if the write makes no event. */
    @Nullable Bytes keyOf(RowChange change);
  }

  public EventType {
    if (Names.require("event type", name).equals(HEARTBEAT)) {
      throw TidemarkException.badRequest("the event type " + HEARTBEAT + " is the server's");
    }
  }

  /** An event for each write, shown to those who may read the row. */
  public static EventType of(String name, Table table, Function<RowChange, Object> fields) {
    return new EventType(name, table, fields, table.readRule(), Audience.OF_KEY);
  }

  /** The same events for other readers, such as a hold's payee, whom its row's key lacks. */
  public EventType shownBy(ReadRule rule, Audience keys) {
    return new EventType(name, table, fields, rule, keys);
  }
}
