package io.tidemark.server.node;

import io.tidemark.log.LogPosition;
import io.tidemark.server.replica.CheckpointInstall;
import io.tidemark.server.transfer.Transfers;
import io.tidemark.store.Store;
import io.tidemark.store.engine.rocks.db.Checkpoints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks a fetched checkpoint, and has it installed. */
record Installation(Storage storage, Store store, CoreThread core, Executor drain)
    implements Transfers.Installer {
  private static final Logger LOG = LoggerFactory.getLogger(Installation.class);

  @Override
  public void install(Path folder, LogPosition position)
      throws IOException, ExecutionException, InterruptedException {
    // Its files were checked as they came. One that cannot be opened is refused here.
    if (!Checkpoints.headOf(folder).position().equals(position.id())) {
      throw new IOException("the checkpoint is not at " + position.id());
    }
    var swap = core.ask(replica -> new CheckpointInstall(replica, store, core, drain)).get();
    if (!swap.run(position, () -> storage.engine().replaceWith(folder)).get()) {
      return;
    }
    LOG.info("Installed the checkpoint at {}", position.id());
    storage.dropSetAside();
  }

  @Override
  public void makeRoom() throws IOException {
    storage.dropSetAside();
  }
}
