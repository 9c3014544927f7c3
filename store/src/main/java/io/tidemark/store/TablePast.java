package io.tidemark.store;

import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Catalog} knows of the time before its own declarations. Whoever reads old rows asks
 * this what they meant. It does not change once its catalog is built.
 */
public final class TablePast {
  /**
   * A table's rows through a sequence number are not its application's.
   *
   * @param table has the rule for reading them
   */
  public record Earlier(long throughSeqno, Table table) {}

  /**
   * The last version of an application that had a table, or its events.
   *
   * @param code loads that version, unless this node no longer holds it
   * @param throughSeqno when that version stopped being active
   */
  public record Former(
      String table,
      String application,
      String version,
      Supplier<Optional<Application>> code,
      long throughSeqno) {}

  private final Map<String, Earlier> earlier = new HashMap<>();
  private final Map<String, Former> left = new TreeMap<>();
  private final Map<String, Former> silenced = new TreeMap<>();

  TablePast() {}

  /** Plain rows stay their owners'. Another application's are for admins and auditors alone. */
  public void begun(String table, long seqno, boolean wasPlain) {
    Table plain = Table.of(table, Table.Layout.LARGE);
    earlier.put(table, new Earlier(seqno, wasPlain ? plain : Catalog.unreadable(plain)));
  }

  public void left(Former former) {
    left.put(former.table(), former);
  }

  public void silenced(Former former) {
    silenced.put(former.table(), former);
  }

  /** Null if all of the table's rows are its present application's, or it is plain. */
  public @Nullable Earlier earlier(String table) {
    return earlier.get(table);
  }

  /** The sequence number after which the table's rows are its application's. */
  public long ownAfter(String table) {
    Earlier before = earlier.get(table);
    return before == null ? 0 : before.throughSeqno();
  }

  /** The version that last gave the table up, whether or not another has declared it since. */
  public @Nullable Former lastToLeave(String table) {
    return left.get(table);
  }

  /** The tables that versions of an application have given up. */
  public List<Former> leftBy(String application) {
    return of(application, left);
  }

  /** The tables whose events versions of an application have given up. */
  public List<Former> silencedBy(String application) {
    return of(application, silenced);
  }

  private static List<Former> of(String application, Map<String, Former> all) {
    return all.values().stream().filter(each -> each.application().equals(application)).toList();
  }
}
