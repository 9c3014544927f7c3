package io.tidemark.store.period;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.TablePast;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.NullSource;

class TallyTest {
  private static final Table PAID = Table.of("fees.paid", Table.Layout.RECORD);

  private record Fees(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application {
    @Override
    public void total(Table table, Row row, ObjLongConsumer<String> totals) {
      if (table.equals(PAID)) {
        totals.accept("EUR", row.value().asLong());
      }
    }
  }

  @Test
  void aTableThatNoActiveVersionHasIsAddedUpByTheLastThatDid() {
    Application removed = new Fees("fees", List.of(PAID), List.of());
    var catalog = new Catalog.Builder();
    catalog.retire(PAID.name(), PAID.layout());
    catalog.past().left(new TablePast.Former(PAID.name(), "fees", () -> Optional.of(removed), 9));
    var tally = new Tally();

    tally.add(
        PAID.name(),
        new Row(Bytes.utf8("north/"), Bytes.ofLong(100), new TxId(1, 5)),
        catalog.build());

    assertThat(tally.totals()).isEqualTo(Map.of(PAID.name(), Map.of("EUR", 100L)));
  }

  private record ByName(
      String name, List<Table> tables, List<Procedure<?>> procedures, @Nullable String category)
      implements Application {
    @Override
    public void total(Table table, Row row, ObjLongConsumer<String> totals) {
      totals.accept(table.equals(PAID) ? category : "all", 1);
    }
  }

  static List<String> unusableNames() {
    return List.of("x".repeat(1025), "\uD83D");
  }

  @ParameterizedTest(name = "{index}")
  @NullSource
  @MethodSource("unusableNames")
  void anUnusableNameCostsOnlyItsTablesTotals(@Nullable String name) {
    Table other = Table.of("fees.waived", Table.Layout.RECORD);
    Catalog catalog =
        Catalog.of(List.of(new ByName("fees", List.of(PAID, other), List.of(), name)));
    var row = new Row(Bytes.utf8("north/"), Bytes.EMPTY, new TxId(1, 5));
    var tally = new Tally();

    tally.add(PAID.name(), row, catalog);
    tally.add(other.name(), row, catalog);

    assertThat(tally.totals()).isEqualTo(Map.of(other.name(), Map.of("all", 1L)));
  }
}
