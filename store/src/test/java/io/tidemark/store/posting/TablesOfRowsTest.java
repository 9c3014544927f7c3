package io.tidemark.store.posting;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Space;
import io.tidemark.store.os.LentArrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TablesOfRowsTest {
  private static final Bytes KEY = Bytes.utf8("north/1");

  @Test
  void tablesWhoseNamesBeginAlikeKeepTheirOwnRows() {
    List<Table> own =
        Stream.of("pay", "payout", "payouts", "payouts.early", "payouts.earlier")
            .map(name -> Table.of(name, Table.Layout.RECORD))
            .toList();
    var tables = new RecordTables(own);

    for (Table table : own) {
      assertThat(tables.of(keyIn(table)).table).isEqualTo(table);
      assertThat(tables.of(keyIn(table)).userKey(keyIn(table), new LentArrays())).isEqualTo(KEY);
    }
    assertThat(tables.of(keyIn(Table.of("payouts.late", Table.Layout.RECORD)))).isNull();
    assertThat(tables.of(keyIn(Table.of("pay", Table.Layout.APPEND)))).isNull();
  }

  private static ByteSlice keyIn(Table table) {
    return ByteSlice.of(Space.of(table).key(KEY));
  }
}
