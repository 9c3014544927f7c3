package io.tidemark.server.node;

import io.tidemark.server.app.OtherThreads;
import io.tidemark.store.os.ForeignFailure;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes whatever ends one of a node's threads.
 *
 * @param halt ends the process without using the heap
 */
record FailureHandler(Consumer<Throwable> reaction, Runnable halt)
    implements Thread.UncaughtExceptionHandler {
  private static final Logger LOG = LoggerFactory.getLogger(FailureHandler.class);

  /** In a full heap the reaction can fail too, and the node must not go on without the thread. */
  void failed(Throwable failure) {
    try {
      reaction.accept(failure);
    } catch (Throwable _) {
      halt.run();
    }
  }

  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    boolean isTheNodes = true;
    try {
      isTheNodes = !OtherThreads.hasFailedInAJar(thread, failure);
    } finally {
      if (isTheNodes) {
        failed(failure);
      } else {
        LOG.warn("An application's own thread has failed", ForeignFailure.describable(failure));
      }
    }
  }
}
