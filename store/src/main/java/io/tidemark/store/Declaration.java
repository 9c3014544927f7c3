package io.tidemark.store;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How a table of an application is stored, as its row in {@code sys.tables} says: the layout, then
 * the indexes, with spaces between them, as in {@code LARGE by_owner by_state#7}.
 *
 * @param indexes for each index, the name of the <em>build</em> that holds its entries: its own
 *     name, or that and a number. Two builds lie side by side while an index is being rebuilt
 */
public record Declaration(Table.Layout layout, SortedMap<String, String> indexes) {
  public static final Table TABLE = Table.of("sys.tables", Table.Layout.LARGE);

  /** The table's declaration, or null if it is plain or built in. */
  public static @Nullable Declaration of(String table, Reader state) {
    Bytes row = state.get(TABLE, Bytes.utf8(table));
    return row == null ? null : decode(row);
  }

  public static Declaration decode(Bytes row) {
    List<String> words = List.of(row.asUtf8().split(" "));
    SortedMap<String, String> indexes = new TreeMap<>();
    words.stream().skip(1).forEach(build -> indexes.put(indexOf(build), build));
    return new Declaration(Table.Layout.valueOf(words.getFirst()), indexes);
  }

  /** The name of a new build of an index. No two builds may have the same number. */
  public static String build(String index, long number) {
    return index + "#" + number;
  }

  /** Whether a build has a number, which none that release 0.1.0 made has. */
  public static boolean isNumbered(String build) {
    return build.indexOf('#') >= 0;
  }

  public Bytes encode() {
    return Bytes.utf8((layout + " " + String.join(" ", indexes.values())).strip());
  }

  static String indexOf(String build) {
    int mark = build.indexOf('#');
    return mark < 0 ? build : build.substring(0, mark);
  }
}
