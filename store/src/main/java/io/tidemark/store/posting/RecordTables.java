package io.tidemark.store.posting;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Words;
import io.tidemark.store.os.LentArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An application's record tables, which it finds by a stored key where that lies. */
final class RecordTables {
  /** A table, and what its stored keys begin with. */
  static final class Known {
    final Table table;
    private final byte[] prefix;
    private final long head;
    private final long mask;

    private Known(Table table) {
      this.table = table;
      this.prefix = Space.of(table).start();
      this.head = Words.head(prefix, 0, prefix.length);
      this.mask = Words.mask(prefix.length);
    }

    Bytes userKey(ByteSlice stored, LentArrays arrays) {
      return arrays.copy(stored.array(), stored.offset() + prefix.length, stored.end());
    }

    private boolean begins(ByteSlice key) {
      int from = key.offset();
      int to = Math.min(key.end(), from + prefix.length);
      return Arrays.equals(prefix, 0, prefix.length, key.array(), from, to);
    }
  }

  private final Known[] all;

  RecordTables(List<Table> tables) {
    all =
        tables.stream()
            .filter(table -> table.layout() == Table.Layout.RECORD)
            .map(Known::new)
            .toArray(Known[]::new);
  }

  List<String> names() {
    return Arrays.stream(all).map(known -> known.table.name()).toList();
  }

  /** Every node asks this for every row, so it rules most tables out by one word. */
  @Nullable Known of(ByteSlice storedKey) {
    long head = Words.head(storedKey.array(), storedKey.offset(), storedKey.length());
    for (Known known : all) {
      if ((head & known.mask) == known.head
          && (known.prefix.length <= Long.BYTES || known.begins(storedKey))) {
        return known;
      }
    }
    return null;
  }
}
