package io.tidemark.store.txn.sequence;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Principal;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Attempted;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.txn.Result;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * A random procedure, and a model that runs it serially on plain maps. What it writes, and where,
 * depends on all that it has read, and it returns a digest of that, so any stale read shows. Some
 * attempt other scripts, so a write that a decline fails to undo shows too.
 */
record Script(long seed) {
  static final Index BY_REMAINDER = Index.of("rem", (_, value) -> indexKey(value.asLong()));
  static final Table ROWS = Table.of("rows", Table.Layout.LARGE).withIndex(BY_REMAINDER);
  static final Table COUNTERS = Table.of("counters", Table.Layout.SMALL);
  static final Application APP =
      new Leader.App(
          "scripts",
          List.of(ROWS, COUNTERS),
          List.of(new Procedure<>("script", Script.class, (tx, script) -> script.run(tx))));

  private static final Bound FUNDED = Bound.atLeast(0, new Decline("no"));

  /** In order. Some begin others, are shorter than the one before, or hold escaped bytes. */
  private static final List<String> INDEX_KEYS = List.of("", "\0", "\0\1", "\1", "xx", "y");

  static Bytes indexKey(long value) {
    int number = (int) (value % 7);
    return number == INDEX_KEYS.size() ? null : Bytes.utf8(INDEX_KEYS.get(number));
  }

  private static String twoPagesOfIndex(Transaction tx, Random random) {
    var range = new KeyRange(indexKey(random.nextInt(4)), indexKey(2 + random.nextInt(5)));
    Order order = Order.of(random.nextBoolean());
    List<Row> first = tx.scanIndex(ROWS, BY_REMAINDER, range, order, random.nextInt(3));
    Row last = first.isEmpty() ? null : first.getLast();
    return contents(first) + contents(tx.scanIndex(ROWS, BY_REMAINDER, range, order, last, 2));
  }

  long run(Transaction tx) {
    Random random = new Random(seed);
    Random attempts = new Random(31 * seed + 7);
    long digest = 0;
    for (int steps = 1 + random.nextInt(random.nextInt(10) == 0 ? 30 : 4); steps > 0; steps--) {
      Table table = random.nextBoolean() ? ROWS : COUNTERS;
      Bytes key = Bytes.utf8("k" + Math.floorMod(random.nextInt(8) + digest, 8));
      int amount = random.nextInt(10);
      Object seen = "";
      switch (random.nextInt(11)) {
        case 0, 1 -> seen = String.valueOf(tx.get(table, key));
        case 2, 3 -> tx.put(table, key, Bytes.ofLong(Math.floorMod(digest + amount, 10)));
        case 4 -> tx.delete(table, key);
        case 5, 6 -> tx.add(COUNTERS, key, amount - 4, amount % 2 == 0 ? FUNDED : Bound.NONE);
        case 7 -> seen = contents(tx.scan(table, new KeyRange(key, null), amount));
        case 8 -> seen = contents(tx.scan(table, KeyRange.ALL.before(key), Order.REVERSE, amount));
        case 9 -> seen = twoPagesOfIndex(tx, random);
        default -> seen = contents(tx.lookup(ROWS, BY_REMAINDER, indexKey(amount % 6), amount));
      }
      digest = 31 * digest + seen.hashCode();
      if (attempts.nextInt(12) == 0) {
        Attempted tried = tx.attempt("script", new Script(attempts.nextLong()));
        digest = 31 * digest + String.valueOf(tried.result()).hashCode();
      }
    }
    if (digest % 17 == 1) {
      throw new Decline("no");
    }
    return digest;
  }

  static String contents(List<Row> rows) {
    return rows.stream().map(row -> row.key() + "=" + row.value()).toList().toString();
  }

  /** The store as it should be, run one transaction at a time. */
  static final class Model implements Transaction {
    private Map<Table, NavigableMap<Bytes, Bytes>> tables =
        Map.of(ROWS, new TreeMap<>(), COUNTERS, new TreeMap<>());
    private Map<Bytes, List<Bound>> bounds = new LinkedHashMap<>();

    /** The counters that the innermost attempt has required to be funded. */
    private Set<Bytes> newlyBounded = new HashSet<>();

    @Override
    public Attempted attempt(String procedure, Object arguments) {
      var tablesBefore = tables;
      var boundsBefore = bounds;
      var boundedBefore = newlyBounded;
      tables = new HashMap<>();
      tablesBefore.forEach((table, rows) -> tables.put(table, new TreeMap<>(rows)));
      bounds = new LinkedHashMap<>();
      boundsBefore.forEach((key, given) -> bounds.put(key, new ArrayList<>(given)));
      newlyBounded = new HashSet<>();
      Set<Bytes> alreadyShort = shortCounters();
      try {
        long digest = ((Script) arguments).run(this);
        alreadyShort.removeAll(newlyBounded);
        if (!alreadyShort.containsAll(shortCounters())) {
          throw FUNDED.outside();
        }
        boundedBefore.addAll(newlyBounded);
        return new Attempted(digest, null);
      } catch (Decline decline) {
        tables = tablesBefore;
        bounds = boundsBefore;
        return new Attempted(null, decline.reason());
      } finally {
        newlyBounded = boundedBefore;
      }
    }

    private Set<Bytes> shortCounters() {
      Set<Bytes> keys = new HashSet<>(bounds.keySet());
      keys.removeIf(key -> !bounds.get(key).contains(FUNDED) || get(COUNTERS, key).asLong() >= 0);
      return keys;
    }

    Result apply(Script script) {
      Map<Table, NavigableMap<Bytes, Bytes>> before = tables;
      tables = new HashMap<>();
      before.forEach((table, rows) -> tables.put(table, new TreeMap<>(rows)));
      bounds.clear();
      try {
        long digest = script.run(this);
        List.copyOf(bounds.keySet()).forEach(key -> checkBounds(COUNTERS, key));
        return new Result.Returned(Bytes.utf8(Long.toString(digest)));
      } catch (Decline decline) {
        tables = before;
        return new Result.Declined(decline.reason());
      }
    }

    @Override
    public void atEnd(Runnable step) {
      throw new UnsupportedOperationException("no script has a last step");
    }

    @Override
    public Object call(String procedure, Object arguments) {
      throw new UnsupportedOperationException("no script calls a procedure");
    }

    @Override
    public void remember(Table table, Bytes key) {
      throw new UnsupportedOperationException("no script remembers");
    }

    @Override
    public boolean remembers(Table table, Bytes key) {
      return false;
    }

    private void checkBounds(Table table, Bytes key) {
      List<Bound> pending = table.equals(COUNTERS) ? bounds.remove(key) : null;
      if (pending != null && pending.contains(FUNDED) && get(table, key).asLong() < 0) {
        throw FUNDED.outside();
      }
    }

    @Override
    public Bytes get(Table table, Bytes key) {
      return tables.get(table).get(key);
    }

    @Override
    public List<Row> scan(Table table, KeyRange range, Order order, int limit) {
      var rows = tables.get(table);
      return (order == Order.REVERSE ? rows.descendingMap() : rows)
          .entrySet().stream()
              .filter(row -> range.contains(row.getKey()))
              .map(row -> new Row(row.getKey(), row.getValue(), TxId.ZERO))
              .limit(limit)
              .toList();
    }

    @Override
    public List<Row> scanIndex(
        Table table, Index index, KeyRange indexKeys, Order order, Row after, int limit) {
      Function<Row, Bytes> keyOf = row -> indexKey(row.value().asLong());
      Comparator<Row> forward = Comparator.comparing(keyOf).thenComparing(Row::key);
      Comparator<Row> asked = order == Order.REVERSE ? forward.reversed() : forward;
      return scan(table, KeyRange.ALL, 100).stream()
          .filter(row -> keyOf.apply(row) != null && indexKeys.contains(keyOf.apply(row)))
          .filter(row -> after == null || asked.compare(row, after) > 0)
          .sorted(asked)
          .limit(limit)
          .toList();
    }

    @Override
    public void put(Table table, Bytes key, Bytes value) {
      checkBounds(table, key);
      tables.get(table).put(key, value);
    }

    @Override
    public void append(Table table, Bytes owner, Bytes value) {
      throw new UnsupportedOperationException("no script appends");
    }

    @Override
    public void delete(Table table, Bytes key) {
      checkBounds(table, key);
      tables.get(table).remove(key);
    }

    @Override
    public void add(Table table, Bytes key, long delta, Bound bound) {
      Bytes value = get(table, key);
      tables.get(table).put(key, Bytes.ofLong((value == null ? 0 : value.asLong()) + delta));
      bounds.computeIfAbsent(key, _ -> new ArrayList<>()).add(bound);
      if (bound.equals(FUNDED)) {
        newlyBounded.add(key);
      }
    }

    @Override
    public Principal caller() {
      return Leader.ADMIN;
    }

    @Override
    public Bytes requestId() {
      return Bytes.EMPTY;
    }

    @Override
    public Instant now() {
      return Instant.EPOCH;
    }
  }
}
