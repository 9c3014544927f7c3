package io.tidemark.replica.tail;

import com.google.common.collect.Range;
import io.tidemark.api.Principal;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Table;
import io.tidemark.log.LogReader;
import io.tidemark.replica.Batches;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.txn.audit.Act;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Selection} wants of consecutive committed transactions. Any number of threads may
 * share it. Decoding runs no application's code: rows are routed when the first reader asks.
 */
public final class DecodedSpan {
  /** A span has about this much of the log, or one entry if that is larger. */
  static final int BYTES = 1 << 20;

  /** However little a span holds, it weighs this much. That bounds their number. */
  public static final int LEAST_WEIGHT = BYTES / 8;

  /** Each call is several small objects, which the collector must trace while they are kept. */
  private static final int WEIGHT_OF_CALLS = 4;

  /** A table that the span wrote, with its rows if it is selected. */
  private record Written(String table, @Nullable SpanRows rows) {}

  /** A table or a type of event, for the rows with these sequence numbers. */
  private record During<T>(T what, Range<Long> seqnos) {}

  /** Stands for indexes, request IDs and the ledger's time, which no feed shows. */
  private static final Written NO_TABLE = new Written("", null);

  private final long afterSeqno;
  private final TxId through;
  private final Selection selection;
  private final long logBytes;
  private final OwnerNumbers owners;

  /** Not a monitor, on which a second reader would spin for as long as the first one routes. */
  private final Lock routing = new ReentrantLock();

  private final Map<String, Written> written = new HashMap<>();
  private final List<LoggedTransaction> calls = new ArrayList<>();
  private final Map<Principal, List<LoggedTransaction>> callsByCaller = new HashMap<>();
  private final Map<During<Table>, Routed<LoggedRow>> routedRows = new ConcurrentHashMap<>();
  private final Map<During<EventType>, Routed<LoggedEvent>> routedEvents =
      new ConcurrentHashMap<>();

  /** Those that share their messages. Null once the span is too old for that. */
  private @Nullable List<SpanEvents> sharing = new ArrayList<>();

  private DecodedSpan(
      long afterSeqno, List<TxBatch> batches, Selection selection, OwnerNumbers owners) {
    this.owners = owners;
    this.afterSeqno = afterSeqno;
    this.through = batches.getLast().last();
    this.selection = selection;
    this.logBytes = batches.stream().mapToLong(batch -> batch.payload().length).sum();
    var reader = new BatchReader();
    for (TxBatch batch : batches) {
      decode(reader.open(batch), batch.term());
    }
  }

  /**
   * Reads the next span after a sequence number, or returns null if the disk has nothing committed
   * there. It throws what the log throws.
   */
  static @Nullable DecodedSpan read(
      LogReader log,
      long afterSeqno,
      ReplicaStatus status,
      Selection selection,
      OwnerNumbers owners) {
    if (afterSeqno >= status.committed().seqno()) {
      return null;
    }
    return of(
        log.read(afterSeqno, BYTES).stream().map(Batches::of).toList(),
        afterSeqno,
        status,
        selection,
        owners);
  }

  /** The same, from consecutive batches. */
  static @Nullable DecodedSpan of(
      List<TxBatch> batches,
      long afterSeqno,
      ReplicaStatus status,
      Selection selection,
      OwnerNumbers owners) {
    // The disk may still hold a deposed leader's entry where a committed one now belongs.
    List<TxBatch> committed =
        batches.stream()
            .takeWhile(
                batch ->
                    batch.lastSeqno() <= status.committed().seqno()
                        && status.terms().termAt(batch.lastSeqno()) == batch.term())
            .toList();
    return committed.isEmpty() ? null : new DecodedSpan(afterSeqno, committed, selection, owners);
  }

  /** The last transaction that the span covers. */
  public TxId through() {
    return through;
  }

  /** The selected tables in which the span has a row after this place. */
  public List<String> tablesAfter(FeedPosition position) {
    List<String> tables = new ArrayList<>();
    for (Written each : written.values()) {
      if (each.rows != null && each.rows.getLast().follows(position)) {
        tables.add(each.table);
      }
    }
    return tables;
  }

  /**
   * The transactions whose outcome this reader may know, declines among them: its own, or all for
   * one who reads everything. Those that only read are left out.
   */
  public List<LoggedTransaction> callsShownTo(Principal reader) {
    return reader.readsEverything() ? calls : callsByCaller.getOrDefault(reader, List.of());
  }

  /** Every table that the span wrote, selected or not. */
  Set<String> written() {
    return written.keySet();
  }

  long afterSeqno() {
    return afterSeqno;
  }

  Selection selection() {
    return selection;
  }

  long logBytes() {
    return logBytes;
  }

  /** What keeping the span costs, in bytes, apart from the messages that its readers share. */
  long weight() {
    long bytes = selection.envelopes() ? WEIGHT_OF_CALLS * logBytes : logBytes;
    for (Written each : written.values()) {
      bytes += each.rows == null ? 0 : each.rows.heapBytes();
    }
    return Math.max(bytes, LEAST_WEIGHT);
  }

  /** Lets go of the events' messages, which take more than the span itself. */
  synchronized void stopSharing() {
    if (sharing != null) {
      sharing.forEach(SpanEvents::stopSharing);
      sharing = null;
    }
  }

  private synchronized void share(SpanEvents events) {
    if (sharing == null) {
      events.stopSharing();
    } else {
      sharing.add(events);
    }
  }

  Routed<LoggedRow> rows(Table table, Range<Long> seqnos) {
    return routeOnce(
        routedRows,
        new During<>(table, seqnos),
        () -> {
          SpanRows rows = selected(table.name(), seqnos);
          return new Routed<>(rows, table.readRule(), rows.keys(), owners);
        });
  }

  Routed<LoggedEvent> events(EventType type, Range<Long> seqnos) {
    return routeOnce(
        routedEvents,
        new During<>(type, seqnos),
        () -> {
          var events = new SpanEvents(type, selected(type.table().name(), seqnos));
          share(events);
          return new Routed<>(events, type.readRule(), events.audiences(), owners);
        });
  }

  private <K, T> Routed<T> routeOnce(Map<K, Routed<T>> routed, K key, Supplier<Routed<T>> route) {
    Routed<T> known = routed.get(key);
    if (known != null) {
      return known;
    }
    routing.lock();
    try {
      return routed.computeIfAbsent(key, _ -> route.get());
    } finally {
      routing.unlock();
    }
  }

  /** A selected table's rows with these sequence numbers, whoever may read them. */
  public List<LoggedRow> rowsOf(String table, Range<Long> seqnos) {
    return selected(table, seqnos);
  }

  private SpanRows selected(String table, Range<Long> seqnos) {
    Written found = written.get(table);
    return found == null
        ? new SpanRows(table)
        : Objects.requireNonNull(found.rows, "it was not selected").within(seqnos);
  }

  private void decode(BatchReader batch, long term) {
    List<@Nullable Written> spaces = new ArrayList<>();
    // An act points to rows that its transaction appended before it, selected or not.
    boolean showsActs = selection.has(Act.TABLE.name());
    List<LoggedRow> appended = new ArrayList<>();
    while (batch.nextTransaction()) {
      if (batch.seqno() <= afterSeqno) {
        continue;
      }
      LoggedTransaction transaction = selection.allTables() ? transactionAt(batch, term) : null;
      batch.skipDerivedRows();
      for (int number = 0; batch.nextWrite(); ) {
        Written target = targetOf(batch, spaces);
        number += target.table.isEmpty() ? 0 : 1;
        boolean isNoted = showsActs && Family.ofKey(batch.keyArray()) == Family.RECORD;
        if (target.rows == null && !isNoted) {
          continue;
        }
        transaction = transaction == null ? transactionAt(batch, term) : transaction;
        boolean isAct = showsActs && target.table.equals(Act.TABLE.name());
        if (isNoted || isAct) {
          LoggedRow row = SpanRows.rowAt(transaction, number, target.table, batch);
          if (isNoted) {
            appended.add(row);
          }
          if (target.rows != null) {
            target.rows.append(isAct ? row.asAct(appended) : row);
          }
        } else if (target.rows != null) {
          target.rows.append(transaction, number, batch);
        }
      }
      appended.clear();
    }
  }

  private LoggedTransaction transactionAt(BatchReader batch, long term) {
    Envelope envelope = selection.envelopes() || !batch.isDated() ? batch.envelope() : null;
    var id = new TxId(term, batch.seqno());
    if (envelope == null) {
      return new LoggedTransaction(id, batch.wallMillis(), null);
    }
    var transaction =
        new LoggedTransaction(
            id,
            batch.isDated() ? batch.wallMillis() : envelope.millis(),
            new LoggedTransaction.Call(envelope, batch.verdict(), batch.body()));
    if (selection.allTables() && batch.verdict() != Verdict.READ) {
      calls.add(transaction);
      callsByCaller.computeIfAbsent(envelope.caller(), _ -> new ArrayList<>()).add(transaction);
    }
    return transaction;
  }

  /** Where the write that the batch is at belongs. {@code spaces} has those met in this batch. */
  private Written targetOf(BatchReader batch, List<@Nullable Written> spaces) {
    while (spaces.size() <= batch.spaceIndex()) {
      spaces.add(null);
    }
    Written target = spaces.get(batch.spaceIndex());
    if (target == null) {
      Space space = Space.ofKey(batch.keyArray());
      String name = space.name();
      boolean isTable =
          !space.family().holdsRequests()
              && !name.contains("/")
              && !name.equals(LedgerTime.TABLE.name());
      target =
          isTable
              ? written.computeIfAbsent(
                  name, _ -> new Written(name, selection.has(name) ? new SpanRows(name) : null))
              : NO_TABLE;
      spaces.set(batch.spaceIndex(), target);
    }
    return target;
  }
}
