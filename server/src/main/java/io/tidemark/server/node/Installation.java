package io.tidemark.server.node;

import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.replica.CheckpointInstall;
import io.tidemark.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a fetched checkpoint installed while the node runs. */
record Installation(Storage storage, Store store, CoreThread core, Executor drain) {
  private static final Logger LOG = LoggerFactory.getLogger(Installation.class);

  boolean mayTake(LogPosition position, boolean isVouchedFor)
      throws ExecutionException, InterruptedException {
    return core.ask(replica -> replica.mayTake(position, isVouchedFor)).get();
  }

  /** The last entry that this node's log has synced. */
  TxId durable() throws ExecutionException, InterruptedException {
    return core.ask(replica -> replica.report().durable()).get();
  }

  void install(Path folder, LogPosition position)
      throws IOException, ExecutionException, InterruptedException {
    var swap = core.ask(replica -> new CheckpointInstall(replica, store, core, drain)).get();
    if (!swap.run(position, () -> storage.engine().replaceWith(folder)).get()) {
      return;
    }
    LOG.info("Installed the checkpoint at {}", position.id());
    storage.dropSetAside();
  }
}
