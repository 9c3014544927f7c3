package io.tidemark.server.front.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.api.TxId;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.answer.ReadVersions;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.placement.Placement;
import io.tidemark.store.Catalog;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.window.WindowLimits;
import java.lang.reflect.Proxy;
import java.util.List;

/** The parts of a node that reads need, with one Committed transaction. */
record StillNode(Sources sources, ReadVersions versions) {
  static final TxId HEAD = new TxId(1, 1);

  @SuppressWarnings("NullAway")
  static StillNode after(TxBatch only) {
    var engine = new MemoryEngine();
    var store = new Store(engine, WindowLimits.defaults());
    store.apply(only);
    store.commit(HEAD);
    store.drain();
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
                      case "vouch", "hasLease" -> true;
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
            engine,
            null,
            null,
            new Revocations(store, catalog),
            null,
            null);
    return new StillNode(sources, new ReadVersions(replica, store, Tasks::within));
  }
}
