package io.tidemark.server.app;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.IndexSpace;
import io.tidemark.store.data.Space;
import io.tidemark.store.rights.RuleReader;
import io.tidemark.store.txn.StoredTransaction;
import io.tidemark.store.watch.HotKeys;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The query for the keys that were most fought over on this node in the last minute. */
public record HotKeysQuery(HotKeys hotKeys) implements Application {
  public static final String PROCEDURE = "sys.hot";

  private static final int MOST = 20;

  /** With {@code now}, only the last few seconds count. */
  public record Question(@Nullable Boolean now) {}

  /**
   * One key, or the start of a range.
   *
   * @param index set if the key is one of this index
   * @param key null for an operator who may not read it
   * @param losses the races that were lost on it, and the turns that were waited to avoid one
   * @param procedures those that lost them. A client's own transaction counts as {@code commit}
   */
  public record HotKey(
      String table,
      @Nullable String index,
      @Nullable Bytes key,
      long losses,
      List<String> procedures) {
    private HotKey plus(HotKey other) {
      var both = Stream.concat(procedures.stream(), other.procedures.stream());
      return new HotKey(
          table, index, key, losses + other.losses, both.distinct().sorted().toList());
    }
  }

  /**
   * Worst first. A member is told only of keys that it may read, with the Pending writes and
   * without.
   */
  public record Answer(List<HotKey> keys) {
    /** Several nodes' answers as one. Keys that are not shown cannot be matched, and stay apart. */
    public static Answer sum(List<Answer> answers) {
      Map<Object, HotKey> sums = new LinkedHashMap<>();
      for (Answer answer : answers) {
        for (HotKey hot : answer.keys) {
          Object name =
              hot.key == null ? sums.size() : Arrays.asList(hot.table, hot.index, hot.key);
          sums.merge(name, hot, HotKey::plus);
        }
      }
      var worstFirst = Comparator.comparingLong(HotKey::losses).reversed();
      return new Answer(sums.values().stream().sorted(worstFirst).limit(MOST).toList());
    }
  }

  @Override
  public String name() {
    return PROCEDURE;
  }

  @Override
  public List<Table> tables() {
    return List.of();
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(
        Procedure.query(
            PROCEDURE, Question.class, (tx, asked) -> answer((StoredTransaction) tx, asked)));
  }

  private Answer answer(StoredTransaction tx, Question asked) {
    List<HotKeys.Fight> fights =
        Boolean.TRUE.equals(asked.now()) ? hotKeys.lastSeconds() : hotKeys.lastMinute();
    return new Answer(
        fights.stream()
            .map(fight -> describe(fight, tx))
            .filter(Objects::nonNull)
            .limit(MOST)
            .toList());
  }

  private static @Nullable HotKey describe(HotKeys.Fight fight, StoredTransaction tx) {
    byte[] stored = fight.key().bytes();
    Space space = Space.ofKey(stored);
    String table = IndexSpace.tableOf(space);
    String index = IndexSpace.isIndex(space) ? IndexSpace.indexOf(space) : null;
    Bytes key = index == null ? Space.userKey(stored) : IndexSpace.decode(stored).indexKey();
    Principal caller = tx.caller();
    boolean mayRead =
        caller.readsEverything()
            || tx.ruleStates().stream().allMatch(state -> allows(state, caller, table, index, key));
    return mayRead || caller.role() == Role.OPERATOR
        ? new HotKey(table, index, mayRead ? key : null, fight.losses(), fight.losers())
        : null;
  }

  /** A rule that throws has refused. Its message may name the key, so the caller never gets it. */
  private static boolean allows(
      RuleReader state, Principal caller, String table, @Nullable String index, Bytes key) {
    Catalog catalog = state.catalogs().at(state.snapshot());
    try {
      ReadRule rule =
          index == null ? catalog.table(table).readRule() : catalog.index(table, index).readRule();
      return rule.allows(caller, key, state);
    } catch (RuntimeException refusedOrDropped) {
      return false;
    }
  }
}
