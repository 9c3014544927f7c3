package io.tidemark.store;

import com.google.common.collect.Range;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Catalog} knows of the time before its own declarations. Whoever reads old rows asks
 * this what they meant. It does not change once its catalog is built.
 */
public final class TablePast {
  /** Whose a table was, as seen by the application that has it now. */
  public enum Holder {
    SAME,
    NONE,
    OTHER,
    /** Some application had it, and gave it up under a release that left no mark. */
    UNKNOWN
  }

  /** A stretch in which a table had one holder. */
  public record Era(Range<Long> seqnos, Holder holder) {
    /** Plain rows stay their owners'. Another application's are for admins and auditors alone. */
    public Table rulesOf(Table present) {
      return switch (holder) {
        case SAME -> present;
        case NONE -> Table.of(present.name(), Table.Layout.LARGE);
        case OTHER, UNKNOWN -> Catalog.unreadable(Table.of(present.name(), Table.Layout.LARGE));
      };
    }
  }

  /**
   * The last version of an application that had a table, or that made events of it.
   *
   * @param code loads that version, unless this node no longer holds it
   * @param throughSeqno when that version stopped being active
   */
  public record Former(
      String table, String application, Supplier<Optional<Application>> code, long throughSeqno) {}

  /** Stands for an {@link Holder#UNKNOWN} holder. No application has this name. */
  public static final String SOME_APPLICATION = "/";

  /** Stands for the holder of a table that was dropped. No earlier row is any application's now. */
  public static final String NOBODY = "/dropped";

  private static final List<Era> ALWAYS_THE_SAME = List.of(new Era(Range.all(), Holder.SAME));

  /** For each table, who had it through each of these sequence numbers. Empty if it was plain. */
  private final Map<String, SortedMap<Long, Optional<String>>> holders = new HashMap<>();

  private final Map<String, Former> left = new TreeMap<>();
  private final List<Former> silenced = new ArrayList<>();
  private final Map<String, Long> unmarked = new HashMap<>();
  private final Set<String> beingDropped = new HashSet<>();

  TablePast() {}

  /** The table was this application's, or else plain, through a sequence number. */
  public void held(String table, @Nullable String application, long throughSeqno) {
    holders
        .computeIfAbsent(table, _ -> new TreeMap<>())
        .put(throughSeqno, Optional.ofNullable(application));
  }

  public void left(Former former) {
    left.put(former.table(), former);
  }

  /** The next version made no events of the table. */
  public void silenced(Former former) {
    silenced.add(former);
  }

  public void unmarked(String application, long throughSeqno) {
    unmarked.put(application, throughSeqno);
  }

  public void dropping(String table) {
    beingDropped.add(table);
  }

  /** That version, unless a table which its rules may read has since been dropped or taken over. */
  public Optional<Application> withItsTables(Former former) {
    return former
        .code()
        .get()
        .filter(
            code ->
                code.tables().stream()
                    .map(Table::name)
                    .noneMatch(table -> hasEndedSince(table, former.throughSeqno())));
  }

  private boolean hasEndedSince(String table, long seqno) {
    SortedMap<Long, Optional<String>> earlier = holders.get(table);
    return beingDropped.contains(table) || (earlier != null && earlier.lastKey() >= seqno);
  }

  /** Each time, from a sequence number on, that a mark says a type of event may have ended. */
  public List<Former> silencedBy(String application, long fromSeqno) {
    return silenced.stream()
        .filter(each -> each.application().equals(application) && fromSeqno <= each.throughSeqno())
        .toList();
  }

  /** When a release before 0.4.0, which left no marks, last changed the application; or zero. */
  public long unmarkedThrough(String application) {
    return unmarked.getOrDefault(application, 0L);
  }

  /** The version that last gave the table up, whether or not another has declared it since. */
  public @Nullable Former lastToLeave(String table) {
    return left.get(table);
  }

  /** The tables that versions of an application have given up. */
  public List<Former> leftBy(String application) {
    return left.values().stream().filter(each -> each.application().equals(application)).toList();
  }

  /** The whole past of a table as an application sees it, oldest first. */
  public List<Era> eras(String table, @Nullable String present) {
    SortedMap<Long, Optional<String>> earlier = holders.get(table);
    if (earlier == null) {
      return ALWAYS_THE_SAME;
    }
    List<Era> eras = new ArrayList<>();
    long afterSeqno = -1;
    for (var each : earlier.entrySet()) {
      Holder holder = each.getValue().map(name -> holderOf(name, present)).orElse(Holder.NONE);
      if (holder == Holder.SAME
          && earlier.tailMap(each.getKey()).containsValue(Optional.of(NOBODY))) {
        holder = Holder.OTHER;
      }
      eras.add(new Era(Range.openClosed(afterSeqno, each.getKey()), holder));
      afterSeqno = each.getKey();
    }
    eras.add(new Era(Range.greaterThan(afterSeqno), Holder.SAME));
    return eras;
  }

  private static Holder holderOf(String name, @Nullable String present) {
    if (name.equals(SOME_APPLICATION)) {
      return Holder.UNKNOWN;
    }
    return name.equals(present) ? Holder.SAME : Holder.OTHER;
  }
}
