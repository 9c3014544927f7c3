package io.tidemark.system.operate;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import java.util.List;
import java.util.Map;

/** An application for tests, whose rates every member may read. */
public class Rates implements Application {
  static final Table RATES =
      Table.of("rates", Table.Layout.LARGE)
          .readableBy((_, _, _) -> true)
          .withIndex(Index.of("by_value", (_, value) -> value));

  /** It has no table of rates, and so none of their events. */
  public static class Second extends Rates {
    @Override
    Table table() {
      return Table.of("notices", Table.Layout.LARGE);
    }
  }

  /** It has the table, and makes events only of another, which stays empty. */
  public static class Quiet extends Rates {
    private static final Table NOTICES = Table.of("notices", Table.Layout.LARGE);

    @Override
    public List<Table> tables() {
      return List.of(RATES, NOTICES);
    }

    @Override
    public List<EventType> events() {
      return List.of(EventType.of("noticed", NOTICES, _ -> Map.of()));
    }
  }

  /** Its table has a prefix. */
  public static class Queue extends Rates {
    @Override
    Table table() {
      return Table.of("fixing.queue", Table.Layout.SMALL);
    }
  }

  /** It has another table under that prefix. */
  public static class Stock extends Rates {
    @Override
    Table table() {
      return Table.of("fixing.stock", Table.Layout.SMALL);
    }
  }

  /** Another application, with a table of the same name. */
  public static class Stranger extends Rates {
    @Override
    public String name() {
      return "stranger";
    }
  }

  Table table() {
    return RATES;
  }

  @Override
  public String name() {
    return "fixing";
  }

  @Override
  public List<Table> tables() {
    return List.of(table());
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(
        new Procedure<>(
            "fix",
            String.class,
            (tx, rate) -> {
              tx.put(table(), Bytes.utf8("alder/margin"), Bytes.utf8(rate));
              return rate;
            }));
  }

  @Override
  public List<EventType> events() {
    return List.of(EventType.of("fixed", table(), row -> Map.of("rate", row.value().asUtf8())));
  }
}
