package io.tidemark.server.front.operation;

import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Table;
import io.tidemark.log.LogEntry;
import io.tidemark.store.Catalog;
import io.tidemark.store.app.TableDrop;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Change;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedTransaction;
import io.tidemark.wire.v1.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns committed entries into one page of a feed, with what one reader may see of them.
 *
 * <p>Whoever may read one of a transaction's changes also learns its time and procedure. Its
 * caller, request ID and outcome are shown to that caller and to those who read everything. They
 * also see transactions that changed nothing, such as declines, unless they follow certain tables.
 */
final class FeedPageBuilder {
  static final int PAGE_BYTES = 1 << 20;

  private final Principal reader;
  private final Set<String> tables;
  private final BatchReader batch = new BatchReader();
  private final FeedPage.Builder page = FeedPage.newBuilder();

  /** By space of the open batch: its table, unless the feed leaves that out. */
  private final List<Optional<Table>> spaces = new ArrayList<>();

  private TxId through;
  private long bytes;

  /** Starts after a version. No tables means all of them. */
  FeedPageBuilder(Principal reader, Set<String> tables, TxId after) {
    this.reader = reader;
    this.tables = tables;
    this.through = after;
  }

  /** The last transaction that the page covers. */
  TxId through() {
    return through;
  }

  /** Adds the entry's transactions, and says whether there is room for more. */
  boolean add(LogEntry entry, ReadRights access) {
    if (entry.kind() == LogEntry.Kind.DATA) {
      batch.open(new TxBatch(entry.term(), entry.firstSeqno(), entry.count(), entry.payload()));
      spaces.clear();
      while (batch.nextTransaction()) {
        if (bytes >= PAGE_BYTES) {
          return false;
        }
        addTransaction(new TxId(entry.term(), batch.seqno()), access);
      }
    }
    through = entry.lastId();
    return bytes < PAGE_BYTES;
  }

  FeedPage build() {
    return page.setThrough(Wire.version(through)).build();
  }

  private void addTransaction(TxId id, ReadRights access) {
    boolean isNew = id.seqno() > through.seqno();
    FeedTransaction.Builder transaction = null;
    // Even a transaction that was delivered before is read, for the spaces that it numbers.
    while (batch.nextWrite()) {
      if (batch.spaceIndex() == spaces.size()) {
        spaces.add(tableOf(Space.ofKey(batch.keyArray()), access));
      }
      Table table = spaces.get(batch.spaceIndex()).orElse(null);
      Change change = table != null && isNew ? change(table, access) : null;
      if (change != null) {
        transaction = (transaction == null ? FeedTransaction.newBuilder() : transaction);
        transaction.addChanges(change);
      }
    }
    if (!isNew) {
      return;
    }
    through = id;
    Envelope envelope = transaction != null || tables.isEmpty() ? batch.envelope() : null;
    if (transaction == null
        && envelope != null
        && isOwn(envelope)
        && batch.verdict() != Verdict.READ) {
      transaction = FeedTransaction.newBuilder();
    }
    if (transaction != null) {
      if (envelope != null) {
        describe(id, envelope, transaction);
      }
      FeedTransaction built = transaction.setTxid(Wire.version(id)).build();
      page.addTransactions(built);
      bytes += built.getSerializedSize();
    }
  }

  private boolean isOwn(Envelope envelope) {
    return reader.readsEverything() || reader.equals(envelope.caller());
  }

  private void describe(TxId id, Envelope envelope, FeedTransaction.Builder transaction) {
    transaction.setTimeMs(batch.isDated() ? batch.wallMillis() : envelope.millis());
    if (!envelope.procedure().isEmpty()) {
      transaction.setProcedure(envelope.procedure());
    }
    if (isOwn(envelope)) {
      transaction.setCaller(envelope.caller().name());
      transaction.setRole(envelope.caller().role().name().toLowerCase(Locale.ROOT));
      Optional.ofNullable(envelope.requestId())
          .map(Wire::bytes)
          .ifPresent(transaction::setRequestId);
      var outcome = new Outcome.Applied(id, Result.of(batch.verdict(), batch.body()), false);
      transaction.setOutcome(
          WriteReplies.describe(outcome).clearTxid().setStatus(Status.STATUS_COMMITTED));
    }
  }

  private Optional<Table> tableOf(Space space, ReadRights access) {
    String name = space.name();
    // The rows of the ledger's time only repeat the transaction's own.
    boolean isTable =
        !space.family().holdsRequests()
            && !name.contains("/")
            && !name.equals(LedgerTime.TABLE.name());
    return isTable && (tables.isEmpty() || tables.contains(name))
        ? Optional.of(followed(name, access))
        : Optional.empty();
  }

  /** A feed cannot come back to what it leaves out, so a plain table keeps its rule in a drop. */
  private Table followed(String name, ReadRights access) {
    Catalog catalog = access.catalog().latest();
    return !reader.readsEverything()
            && catalog.isRetired(name)
            && TableDrop.closesPlain(name, access.committed())
        ? Table.of(name, Table.Layout.LARGE)
        : catalog.table(name);
  }

  /** The write that the batch is at, or null if the reader may not see it. */
  private @Nullable Change change(Table table, ReadRights access) {
    Bytes key = Space.userKey(batch.copyKey());
    if (!access.allows(table.readRule(), key)) {
      return null;
    }
    Change.Builder change = Change.newBuilder().setTable(table.name()).setKey(Wire.bytes(key));
    if (batch.isDelete()) {
      return change.setDeleted(true).build();
    }
    var value =
        UnsafeByteOperations.unsafeWrap(
            batch.valueArray(), batch.valueOffset(), batch.valueLength());
    return change.setValue(value).build();
  }
}
