package io.tidemark.server.front.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.answer.ReadVersions;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.front.admission.ReadingAccount;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.server.placement.Placement;
import io.tidemark.store.Catalog;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.window.WindowLimits;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Call;
import io.tidemark.wire.v1.QueryRequest;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.View;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** The caller's Pending write turns Invalid while the node catches up for a query. */
class TimeWaitsTest {
  private static final TxId UNDONE = new TxId(1, 2);
  private static final TxId HEAD = new TxId(2, 2);

  private static final Instant FAR_AHEAD = Instant.parse("3000-01-01T00:00:00Z");

  record None() {}

  private record App(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application {}

  @Test
  void aCurrentQueryIsToldOfItsOwnUndoneWrite() {
    assertThatThrownBy(() -> ask(View.VIEW_CURRENT))
        .cause()
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.ROLLED_BACK));
  }

  @Test
  void otherViewsAreOwedNoNotice() {
    assertThat(ask(View.VIEW_COMMITTED)).isEqualTo("true");
    assertThat(ask(View.VIEW_LINEARIZABLE)).isEqualTo("true");
  }

  @Test
  void aDateThatIsOnlyPendingMakesNothingFinal() {
    TxBatch head = datedHead();

    assertThat(ask(View.VIEW_CURRENT, FAR_AHEAD, head, new TxId(1, 1))).isEqualTo("false");
    assertThat(ask(View.VIEW_CURRENT, FAR_AHEAD, head, HEAD)).isEqualTo("true");
  }

  @Test
  void nothingIsFinalWhileDatesAreNotInOrder() {
    assertThat(ask(View.VIEW_COMMITTED, Instant.EPOCH, TxBatch.empty(HEAD), HEAD))
        .isEqualTo("false");
  }

  /** The query runs twice, with a tick between. */
  private static String ask(View view) {
    return ask(view, Instant.ofEpochMilli(2), datedHead(), new TxId(1, 1));
  }

  private static TxBatch datedHead() {
    return dated(HEAD, FAR_AHEAD.toEpochMilli());
  }

  private static TxBatch dated(TxId id, long millis) {
    var dated = new BatchWriter();
    dated.beginDated(id.term(), id.seqno(), millis, true);
    dated.endTransaction();
    return dated.seal();
  }

  /** A query needs no other parts of a node than these. */
  @SuppressWarnings("NullAway")
  private static String ask(View view, Instant time, TxBatch head, TxId committed) {
    var store = new Store(new MemoryEngine(), WindowLimits.defaults());
    store.apply(committed.equals(HEAD) ? TxBatch.empty(new TxId(1, 1)) : dated(committed, 1));
    store.apply(head);
    TermHistory terms = TermHistory.EMPTY.with(1, 1).with(2, 2);
    var watermark = new AtomicReference<>(committed);
    var replica =
        (ReplicaService)
            Proxy.newProxyInstance(
                ReplicaService.class.getClassLoader(),
                new Class<?>[] {ReplicaService.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "replicaStatus" ->
                          new ReplicaStatus(
                              2, "n", true, true, HEAD, watermark.get(), terms, HEAD, 0);
                      case "submit" -> {
                        watermark.set(HEAD);
                        ((Write) ((List<?>) arguments[0]).getFirst())
                            .settled(null, TxStatus.COMMITTED);
                        yield null;
                      }
                      case "prepareRead" -> completedFuture(true);
                      case "open" -> store.snapshotAt(HEAD);
                      case "vouch" -> true;
                      default -> null;
                    });
    var hasRun = new AtomicBoolean();
    Procedure<?> report =
        Procedure.query(
            "report",
            None.class,
            (tx, _) -> {
              hasRun.set(true);
              return tx.reaches(time);
            });
    Catalog catalog = Catalog.of(List.of(new App("app", List.of(), List.of(report))));
    var preparer = new Preparer(catalog);
    var revocations = new Revocations(store, Catalog.of(List.of()));
    var sources =
        new Sources(
            replica,
            catalog,
            null,
            () -> Placement.NONE,
            null,
            preparer,
            store,
            null,
            null,
            null,
            revocations,
            null,
            null);
    try (var reading = new ReadingAccount()) {
      var admin = new Principal("admin", Role.ADMIN);
      var origin =
          new ReplyChannel(new Caller(admin, "01", Long.MAX_VALUE, reading.account()), null) {
            @Override
            public void reply(Reply reply) {}

            @Override
            public void requireOwnWrites(TxId version, ReadOptions options) {
              if (hasRun.get() && options.getView() == View.VIEW_CURRENT) {
                throw ReplicaStatus.rolledBack(UNDONE);
              }
            }
          };
      var request =
          QueryRequest.newBuilder()
              .setOptions(ReadOptions.newBuilder().setView(view))
              .setCall(
                  Call.newBuilder()
                      .setProcedure("report")
                      .setArguments(Wire.bytes(Bytes.utf8("{}"))))
              .build();
      var waits = new TimeWaits(sources, new ReadVersions(replica, store, Tasks::within));
      return waits.query(origin, request).join().getResult().toStringUtf8();
    }
  }
}
