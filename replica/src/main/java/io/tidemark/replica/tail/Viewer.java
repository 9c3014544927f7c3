package io.tidemark.replica.tail;

import com.google.common.collect.Range;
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
import io.tidemark.store.rights.RuleReader;
import java.util.BitSet;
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
  /**
   * The owners about which a rule has been asked, and those of them that it allowed. It was first
   * asked at {@code sinceSeqno}.
   */
  private record Verdicts(long sinceSeqno, OwnerNumbers numbers, BitSet asked, BitSet allowed) {}

  private final Principal caller;
  private final Map<OwnerRule.Grants, Verdicts> verdicts = new HashMap<>();
  private final Set<String> consulted = new HashSet<>();

  /** The newest version from which a verdict was remembered. */
  private long askedAtSeqno;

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
   * @param committedSeqno the version of that state
   */
  public Sight lookAt(List<DecodedSpan> spans, Reader committed, long committedSeqno) {
    for (DecodedSpan span : spans) {
      if (!Collections.disjoint(span.written(), consulted)) {
        forget();
      }
    }
    long endSeqno = spans.isEmpty() ? 0 : spans.getLast().through().seqno();
    return new Sight(new NotingReader(committed, consulted), committedSeqno, endSeqno);
  }

  /** The caller's rights for one page. */
  public final class Sight {
    private final NotingReader rights;
    private final long rightsSeqno;
    private final long endSeqno;

    private Sight(NotingReader rights, long rightsSeqno, long endSeqno) {
      this.rights = rights;
      this.rightsSeqno = rightsSeqno;
      this.endSeqno = endSeqno;
    }

    public Principal caller() {
      return caller;
    }

    /**
     * The span's writes to the table at these sequence numbers that the caller may read, in order.
     */
    public List<LoggedRow> rows(DecodedSpan span, Table table, Range<Long> seqnos) {
      return span.rows(table, seqnos).visibleTo(this);
    }

    /** Likewise for the events of a type. */
    public List<LoggedEvent> events(DecodedSpan span, EventType type, Range<Long> seqnos) {
      return span.written().contains(type.table().name())
          ? span.events(type, seqnos).visibleTo(this)
          : List.of();
    }

    boolean allows(ReadRule rule, Bytes key) {
      return RuleReader.verdict(() -> rule.allows(caller, key, rights.state));
    }

    private boolean allowsOwner(OwnerRule rule, String owner) {
      return RuleReader.verdict(() -> rule.allowsOwner(caller, owner, rights));
    }

    BitSet readableAmong(OwnerRule rule, BitSet owners, OwnerNumbers numbers) {
      var readable = new BitSet();
      if (rule.grants() != null) {
        readable.or(allowedAmong(rule, owners, numbers));
      } else if (allowsOwner(rule, caller.name())) {
        byte[] own = Bytes.utf8(caller.name()).array();
        readable.set(numbers.numberOf(own, 0, own.length));
      }
      readable.and(owners);
      return readable;
    }

    /**
     * Includes those of the owners that are allowed, all by one version. A row has several owners,
     * and an old "no" for one with a new "no" for another could hide it from a caller who never
     * lacked a right. Remembered verdicts agree once the spans have passed the newest of them.
     */
    private BitSet allowedAmong(OwnerRule rule, BitSet owners, OwnerNumbers numbers) {
      Verdicts known = verdicts.get(rule.grants());
      if (known == null || !known.numbers.equals(numbers)) {
        known = new Verdicts(rightsSeqno, numbers, new BitSet(), new BitSet());
        verdicts.put(rule.grants(), known);
      }
      var unknown = new BitSet();
      unknown.or(owners);
      unknown.andNot(known.asked);
      for (int owner = unknown.nextSetBit(0); owner >= 0; owner = unknown.nextSetBit(owner + 1)) {
        known.allowed.set(owner, allowsOwner(rule, numbers.nameOf(owner)));
        known.asked.set(owner);
        askedAtSeqno = rightsSeqno;
      }
      if (askedAtSeqno <= endSeqno || askedAtSeqno == known.sinceSeqno) {
        return known.allowed;
      }
      var allowedNow = new BitSet();
      owners.stream()
          .filter(owner -> allowsOwner(rule, numbers.nameOf(owner)))
          .forEach(allowedNow::set);
      return allowedNow;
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
