package io.tidemark.replica;

import io.tidemark.log.LogPosition;
import io.tidemark.store.Store;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Swaps a fetched checkpoint in, each step on the thread that owns what it changes.
 *
 * @param drain runs tasks between two drains of the store
 */
public record CheckpointInstall(Replica replica, Store store, Executor core, Executor drain) {
  /**
   * Completes with false if the log has reached the position meanwhile, so nothing was done. A step
   * that fails throws on its own thread, which stops the node.
   *
   * @param replaceEngine makes the checkpoint the engine's state, durably
   */
  public CompletableFuture<Boolean> run(LogPosition position, Runnable replaceEngine) {
    var installed = new CompletableFuture<Boolean>();
    Runnable finish =
        () -> {
          replica.finishInstall(position);
          installed.complete(true);
        };
    Runnable replace =
        () -> {
          store.beginReset();
          replaceEngine.run();
          core.execute(finish);
        };
    core.execute(
        () -> {
          if (replica.beginInstall(position.id())) {
            drain.execute(replace);
          } else {
            installed.complete(false);
          }
        });
    return installed;
  }
}
