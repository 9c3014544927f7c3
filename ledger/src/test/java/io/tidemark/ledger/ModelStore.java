package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Order;
import io.tidemark.api.Principal;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Attempted;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.KeptRecord;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.RecordIndex;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Retired;
import io.tidemark.api.procedure.RetiredRecord;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Runs the ledger's procedures one at a time over sorted maps, as the procedure interface says. */
final class ModelStore {
  private static final Table REMEMBERED = Table.of("remembered", Table.Layout.SMALL);

  private Reader committed;

  private record Add(Table table, Bytes key, long delta, Bound bound) {}

  private Map<String, TreeMap<Bytes, Bytes>> tables = new HashMap<>();
  private final Map<List<Object>, TxId> versions = new HashMap<>();
  private int requests;
  private long term = 1;

  /** Each term by its first sequence number. */
  private final TreeMap<Long, Long> terms = new TreeMap<>(Map.of(0L, 0L, 1L, 1L));

  private boolean mayLackKeys;
  Instant now = Instant.ofEpochMilli(1_800_000_000_000L);

  /** False to date transactions as release 0.2.0 did, by {@link #now} alone. */
  boolean keepsDatesInOrder = true;

  Bytes requestIdPrefix = Bytes.utf8("r");
  int readsOfLastCall;

  /** Whether procedures can read the retired rows, one transaction for each page. */
  boolean hasArchive;

  /** Whether procedures can read the other rows in commit order, as queries on a node can. */
  boolean hasKeptRecord;

  private Retired retired = Retired.NOTHING;

  /** The result, the reason for a decline, or "ok". Arguments and results pass through JSON. */
  Object call(Principal caller, String name, Object arguments) {
    Procedure<?> procedure = procedure(name);
    if (!procedure.isQuery()) {
      date();
    }
    Tx tx = new Tx(caller);
    try {
      Object result = run(procedure, tx, arguments);
      tx.lastSteps.forEach(Runnable::run);
      tx.applyAdds();
      tables = tx.state;
      if (result == null) {
        return "ok";
      }
      Limits.require("the result", Json.write(result).length(), Limits.RESULT_BYTES);
      return Json.read(Json.write(result), result.getClass());
    } catch (Decline decline) {
      return decline.reason();
    }
  }

  NavigableMap<Bytes, Bytes> rows(Table table) {
    return tables.computeIfAbsent(table.name(), _ -> new TreeMap<>());
  }

  TxId version(Table table, Bytes key) {
    return versions.getOrDefault(List.of(table.name(), key), TxId.ZERO);
  }

  /** As if every transaction had been rolled back, and one like it had taken its place. */
  void moveToTerm(long other) {
    versions.replaceAll((_, id) -> new TxId(other, id.seqno()));
    terms.put(1L, other);
    term = other;
  }

  /** The state up to {@code last}. Restoring it begins a new term. */
  record Backup(TxId last, Runnable restore) {}

  Backup backup() {
    Map<String, TreeMap<Bytes, Bytes>> keptTables = new HashMap<>();
    tables.forEach((name, rows) -> keptTables.put(name, new TreeMap<>(rows)));
    var keptVersions = new HashMap<>(versions);
    Retired keptRetired = retired;
    int last = requests;
    return new Backup(
        new TxId(term, last),
        () -> {
          tables = keptTables;
          versions.clear();
          versions.putAll(keptVersions);
          retired = keptRetired;
          requests = last;
          terms.tailMap((long) last, false).clear();
          terms.put(last + 1L, ++term);
        });
  }

  /** Seals a period, and returns what retires with it. */
  Retired seal() {
    date();
    Instant sealedAt = Instant.ofEpochMilli(dateMillis());
    int number = rows(Table.PERIODS).size();
    var last = new TxId(term, requests++);
    Bytes key = Bytes.utf8("%010d".formatted(number));
    var period = Map.of("number", number, "last", last, "sealed_ms", sealedAt.toEpochMilli());
    rows(Table.PERIODS).put(key, Json.write(period));
    versions.put(List.of(Table.PERIODS.name(), key), new TxId(term, requests));
    return new Retired(last, sealedAt);
  }

  /** Goes on as if release 0.2.0 had written everything so far. */
  void runEarlierRelease() {
    keepsDatesInOrder = false;
    rows(LedgerTime.TABLE).clear();
  }

  /** Dates the next transaction. */
  private void date() {
    if (keepsDatesInOrder) {
      long millis = Math.max(dateMillis(), now.toEpochMilli());
      var start = new LedgerTime.Start(requests + 1, millis);
      if (rows(LedgerTime.TABLE).putIfAbsent(LedgerTime.START, start.encode()) == null) {
        versions.put(
            List.of(LedgerTime.TABLE.name(), LedgerTime.START), new TxId(term, start.seqno()));
      }
      rows(LedgerTime.TABLE).put(LedgerTime.LATEST, Bytes.ofLong(millis));
    }
  }

  private long dateMillis() {
    Bytes latest = rows(LedgerTime.TABLE).get(LedgerTime.LATEST);
    return latest == null ? now.toEpochMilli() : latest.asLong();
  }

  /** Refuses scans of those rows from now on. They stay, for the audit. */
  void retire(Retired periods) {
    retired = periods;
  }

  /** Leaves the state as release 0.1.0 would have, which remembered no keys. */
  void forgetKeys() {
    rows(REMEMBERED).clear();
    mayLackKeys = true;
  }

  /** Makes all later writes count as Pending, where rights are looked up. */
  void commitNoMore(Principal caller) {
    committed = new Tx(caller);
  }

  void revoke(String name) {
    rows(Table.REVOKED).put(Bytes.utf8("name/" + name), Bytes.EMPTY);
  }

  boolean allows(Principal caller, Table table, Bytes key) {
    return table.readRule().allows(caller, key, new Tx(caller));
  }

  List<String> faults() {
    Books books = new Books(true);
    books
        .tables()
        .forEach(
            table ->
                rows(table).forEach((k, v) -> books.add(table, new Row(k, v, version(table, k)))));
    return books.report().faults();
  }

  private static Procedure<?> procedure(String name) {
    return new Ledger().procedures().stream().filter(p -> p.name().equals(name)).findAny().get();
  }

  private static <A> Object run(Procedure<A> procedure, Transaction tx, Object arguments) {
    Bytes json = arguments instanceof String text ? Bytes.utf8(text) : Json.write(arguments);
    return procedure.body().run(tx, Json.read(json, procedure.arguments()));
  }

  private final class Tx implements Transaction {
    final Map<String, TreeMap<Bytes, Bytes>> state = new HashMap<>();
    final List<Add> adds = new ArrayList<>();
    final List<Runnable> lastSteps = new ArrayList<>();
    final Principal caller;
    final long seqno = ++requests;
    final Bytes requestId = requestIdPrefix.concat(Bytes.utf8(Long.toString(seqno)));
    int appends;

    Tx(Principal caller) {
      this.caller = caller;
      Tables.ALL.forEach(table -> state.put(table.name(), new TreeMap<>(rows(table))));
      state.put(Table.REVOKED.name(), new TreeMap<>(rows(Table.REVOKED)));
      state.put(REMEMBERED.name(), new TreeMap<>(rows(REMEMBERED)));
      state.put(Table.PERIODS.name(), new TreeMap<>(rows(Table.PERIODS)));
      state.put(LedgerTime.TABLE.name(), new TreeMap<>(rows(LedgerTime.TABLE)));
      readsOfLastCall = 0;
    }

    @Override
    public Retired retired() {
      return retired;
    }

    @Override
    public void requireInHistory(TxId id) {
      if (id.seqno() > seqno || terms.floorEntry(id.seqno()).getValue() != id.term()) {
        throw TidemarkException.about(ErrorCode.UNAVAILABLE, id, id + " is not here yet");
      }
    }

    @Override
    public boolean isCommitted(TxId writer) {
      return committed == null || writer.seqno() < ((Tx) committed).seqno;
    }

    @Override
    public KeptRecord keptRecord(Table table) {
      return hasKeptRecord ? new UnindexedArchive() : null;
    }

    @Override
    public Reader rights() {
      return committed == null ? this : committed;
    }

    void applyAdds() {
      Map<List<Object>, BigInteger> sums = new HashMap<>();
      for (Add add : adds) {
        Bytes old = state.get(add.table().name()).get(add.key());
        if (old == null && add.bound().absent() != null) {
          throw add.bound().absent();
        }
        List<Object> key = List.of(add.table(), add.key());
        sums.putIfAbsent(key, BigInteger.valueOf(old == null ? 0 : old.asLong()));
        sums.merge(key, BigInteger.valueOf(add.delta()), BigInteger::add);
      }
      boolean overflows = false;
      for (Add add : adds) {
        BigInteger sum = sums.get(List.of(add.table(), add.key()));
        if (sum.bitLength() >= Long.SIZE) {
          overflows = true;
        } else if (sum.longValue() < add.bound().min() || sum.longValue() > add.bound().max()) {
          throw add.bound().outside();
        }
        put(add.table(), add.key(), Bytes.ofLong(sum.longValue()));
      }
      if (overflows) {
        throw Bound.OVERFLOW;
      }
    }

    @Override
    public Principal caller() {
      return caller;
    }

    @Override
    public Bytes requestId() {
      return requestId;
    }

    @Override
    public Instant now() {
      return now;
    }

    @Override
    public void put(Table table, Bytes key, Bytes value) {
      state.get(table.name()).put(key, value);
      versions.put(List.of(table.name(), key), new TxId(term, seqno));
    }

    @Override
    public void remember(Table table, Bytes key) {
      state.get(REMEMBERED.name()).put(Bytes.utf8(table.name() + ':').concat(key), Bytes.EMPTY);
    }

    @Override
    public boolean remembers(Table table, Bytes key) {
      return get(REMEMBERED, Bytes.utf8(table.name() + ':').concat(key)) != null;
    }

    @Override
    public boolean mayLackRememberedKeys() {
      return mayLackKeys;
    }

    @Override
    public boolean hasWritten(Table table, Bytes key) {
      return new TxId(term, seqno).equals(versions.get(List.of(table.name(), key)));
    }

    @Override
    public void append(Table table, Bytes owner, Bytes value) {
      put(table, RecordKey.of(owner, seqno, appends++), value);
    }

    @Override
    public void atEnd(Runnable step) {
      lastSteps.add(step);
    }

    @Override
    public void appendDated(Table table, Bytes owner, Bytes value, int dateOffset) {
      byte[] dated = value.array().clone();
      LedgerTime.writeDate(dated, dateOffset, dateMillis());
      append(table, owner, Bytes.wrap(dated));
    }

    @Override
    public boolean reaches(Instant time) {
      return LedgerTime.latestMillis(this) >= time.toEpochMilli();
    }

    @Override
    public Object call(String procedure, Object arguments) {
      throw new UnsupportedOperationException("the ledger calls no other application");
    }

    /** Only as the first step of a query, which is all that the ledger needs. */
    @Override
    public Attempted attempt(String name, Object arguments) {
      Tx trial = new Tx(caller);
      try {
        Object result = run(procedure(name), trial, arguments);
        trial.applyAdds();
        return new Attempted(result, null);
      } catch (Decline decline) {
        return new Attempted(null, decline.reason());
      }
    }

    @Override
    public void delete(Table table, Bytes key) {
      state.get(table.name()).remove(key);
    }

    @Override
    public void add(Table table, Bytes key, long delta, Bound bound) {
      adds.add(new Add(table, key, delta, bound));
    }

    @Override
    public Bytes get(Table table, Bytes key) {
      if (!table.holdsSettings() && !table.equals(Table.REVOKED)) {
        readsOfLastCall++;
      }
      Bytes value = state.get(table.name()).get(key);
      for (Add add : adds) {
        if (add.table().equals(table) && add.key().equals(key)) {
          value = Bytes.ofLong(Tables.counter(value) + add.delta());
        }
      }
      return value;
    }

    @Override
    public List<Row> scan(Table table, KeyRange range, Order order, int limit) {
      if (table.layout() == Table.Layout.RECORD && !retired.equals(Retired.NOTHING)) {
        int mark = RecordKey.markIn(range.from().array(), 0);
        if (mark < 0
            || RecordKey.seqno(range.from().slice(0, mark + RecordKey.STAMP_BYTES))
                <= retired.through().seqno()) {
          throw new TidemarkException(ErrorCode.TOO_OLD, "only in the archive");
        }
      }
      return matching(table, Row::key, range, order, null, limit);
    }

    @Override
    public RetiredRecord retiredRecord(Table table) {
      return hasArchive ? new UnindexedArchive() : null;
    }

    private final class UnindexedArchive implements RetiredRecord, KeptRecord {
      @Override
      public TxId version() {
        return new TxId(term, seqno);
      }

      @Override
      public Part read(long after, long through) {
        List<Appended> rows = new ArrayList<>();
        for (Table table : Entry.TABLES) {
          for (Row row : scanKept(table, KeyRange.ALL, Integer.MAX_VALUE)) {
            if (RecordKey.isStamped(row.key()) && RecordKey.seqno(row.key()) == after + 1) {
              rows.add(new Appended(table.name(), row));
            }
          }
        }
        rows.sort(Comparator.comparingInt(each -> RecordKey.number(each.row().key())));
        return new Part(rows, after + 1);
      }

      @Override
      public RecordIndex indexAfter(long seqno) {
        return null;
      }

      @Override
      public long givenUpBefore(long millis) {
        return 0;
      }

      @Override
      public List<Row> scanKept(Table table, KeyRange range, int limit) {
        return matching(table, Row::key, range, Order.FORWARD, null, limit);
      }

      @Override
      public boolean isTimeUp() {
        return true;
      }
    }

    @Override
    public List<Row> scanIndex(
        Table table, Index index, KeyRange indexKeys, Order order, Row after, int limit) {
      Function<Row, Bytes> indexKey = row -> index.extractor().indexKey(row.key(), row.value());
      return matching(table, indexKey, indexKeys, order, after, limit);
    }

    private List<Row> matching(
        Table table, Function<Row, Bytes> by, KeyRange range, Order order, Row after, int limit) {
      readsOfLastCall++;
      Comparator<Row> forward = Comparator.comparing(by).thenComparing(Row::key);
      Comparator<Row> asked = order == Order.REVERSE ? forward.reversed() : forward;
      return state.get(table.name()).entrySet().stream()
          .map(entry -> new Row(entry.getKey(), entry.getValue(), version(table, entry.getKey())))
          .filter(row -> by.apply(row) != null && range.contains(by.apply(row)))
          .filter(row -> after == null || asked.compare(row, after) > 0)
          .sorted(asked)
          .limit(limit)
          .toList();
    }
  }
}
