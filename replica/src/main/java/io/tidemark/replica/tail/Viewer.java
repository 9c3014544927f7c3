package io.tidemark.replica.tail;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Principal;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.OwnerRule;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one feed's caller may see of the log. It remembers whose rows the caller may read, as
 * looking up the grants of 180 banks for every page would cost more than the page.
 *
 * <p>It forgets all that when it meets a write to a table that a rule has {@linkplain #consulted
 * consulted}. So its feed must show it every span with such a write, or else call {@link #forget}.
 * One thread at a time may use it.
 */
public final class Viewer {
  private static final int MOST_REMEMBERED = 10_000;

  private final Principal caller;
  private final Map<OwnerRule.Grants, Map<String, Boolean>> verdicts = new HashMap<>();
  private final Set<String> consulted = new HashSet<>();

  public Viewer(Principal caller) {
    this.caller = caller;
  }

  /** The tables on which what it remembers depends. */
  public Set<String> consulted() {
    return Collections.unmodifiableSet(consulted);
  }

  public void forget() {
    verdicts.clear();
    consulted.clear();
  }

  /**
   * Begins a page from these spans. A right that the last of them ends counts for none.
   *
   * @param committed a committed state that is no older than the spans
   */
  public Sight lookAt(List<DecodedSpan> spans, Reader committed) {
    for (DecodedSpan span : spans) {
      if (!Collections.disjoint(span.written(), consulted)) {
        forget();
      }
    }
    return new Sight(new NotingReader(committed, consulted));
  }

  /** The caller's rights for one page. */
  public final class Sight {
    private final NotingReader rights;

    private Sight(NotingReader rights) {
      this.rights = rights;
    }

    public Principal caller() {
      return caller;
    }

    /** The span's writes to the table that the caller may read, in order. */
    public List<LoggedRow> rows(DecodedSpan span, Table table) {
      return span.rows(table).visibleTo(this);
    }

    /** The span's events of this type that the caller may see, in order. */
    public List<LoggedEvent> events(DecodedSpan span, EventType type) {
      return span.written().contains(type.table().name())
          ? span.events(type).visibleTo(this)
          : List.of();
    }

    boolean allows(ReadRule rule, Bytes key) {
      return rule.allows(caller, key, rights.state);
    }

    List<String> readableAmong(OwnerRule rule, Set<String> owners) {
      if (rule.grants() == null) {
        String own = caller.name();
        return owners.contains(own) && rule.allowsOwner(caller, own, rights)
            ? List.of(own)
            : List.of();
      }
      Map<String, Boolean> known = verdicts.computeIfAbsent(rule.grants(), _ -> new HashMap<>());
      List<String> readable = new ArrayList<>();
      for (String owner : owners) {
        Boolean allowed = known.get(owner);
        if (allowed == null) {
          allowed = rule.allowsOwner(caller, owner, rights);
          if (known.size() < MOST_REMEMBERED) {
            known.put(owner, allowed);
          }
        }
        if (allowed) {
          readable.add(owner);
        }
      }
      return readable;
    }
  }

  /** Notes the names of the tables that are read through it. */
  private record NotingReader(Reader state, Set<String> tables) implements Reader {
    @Override
    public @Nullable Bytes get(Table table, Bytes key) {
      tables.add(table.name());
      return state.get(table, key);
    }

    @Override
    public List<Row> scan(Table table, KeyRange range, Order order, int limit) {
      tables.add(table.name());
      return state.scan(table, range, order, limit);
    }

    @Override
    public List<Row> scanIndex(
        Table table, Index index, KeyRange keys, Order order, @Nullable Row after, int limit) {
      tables.add(table.name());
      return state.scanIndex(table, index, keys, order, after, limit);
    }
  }
}
