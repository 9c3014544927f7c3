package io.tidemark.server.front.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.answer.ReadVersions;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.front.admission.ReadingAccount;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.server.placement.Placement;
import io.tidemark.store.Catalog;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.window.WindowLimits;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.ScanRequest;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads for a client that has left too many replies untaken. */
class ReadRoomTest {
  private static final TxId HEAD = new TxId(1, 1);

  /** Other threads' pages take the room just after this read has seen it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aLongReadWaitsForRoomAndIsNotRefusedOnceItHasSeenSome(int lookWithRoom) {
    assertThatCode(() -> scan(Limits.PAGE_ROWS, look -> look == lookWithRoom))
        .doesNotThrowAnyException();
  }

  @Test
  void aShortReadDoesNotWait() {
    assertThatThrownBy(() -> scan(1, look -> look > 2)).hasMessageContaining("more replies");
  }

  /** A scan needs no other parts of a node than these. */
  @SuppressWarnings("NullAway")
  private static void scan(int limit, IntPredicate hasRoomAtLook) {
    var store = new Store(new MemoryEngine(), WindowLimits.defaults());
    store.apply(TxBatch.empty(HEAD));
    var status = new ReplicaStatus(1, "n", true, true, HEAD, HEAD, TermHistory.EMPTY, HEAD, 0);
    var replica =
        (ReplicaService)
            Proxy.newProxyInstance(
                ReplicaService.class.getClassLoader(),
                new Class<?>[] {ReplicaService.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "replicaStatus" -> status;
                      case "prepareRead" -> completedFuture(true);
                      case "open" -> store.snapshotAt(HEAD);
                      case "vouch" -> true;
                      default -> null;
                    });
    Catalog catalog = Catalog.of(List.of());
    var sources =
        new Sources(
            replica,
            catalog,
            null,
            () -> Placement.NONE,
            null,
            null,
            store,
            null,
            null,
            null,
            new Revocations(store, catalog),
            null,
            null);
    try (var reading = new ReadingAccount()) {
      var admin = new Principal("admin", Role.ADMIN);
      var looks = new AtomicInteger();
      var origin =
          new ReplyChannel(new Caller(admin, "01", Long.MAX_VALUE, reading.account()), null) {
            @Override
            public void reply(Reply reply) {}

            @Override
            public boolean isBackedUp() {
              return !hasRoomAtLook.test(looks.getAndIncrement());
            }
          };
      var request = ScanRequest.newBuilder().setLimit(limit);
      request.getRangeBuilder().setTable("rows");
      new Reads(sources, new ReadVersions(replica, store, Tasks::within))
          .scan(origin, request.build())
          .join();
    }
  }
}
