package io.tidemark.cli.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts the client's heads on disk before a program is told of a commit, so that a gateway that was
 * killed still notices a cluster which has lost it. All the replies that wait share one write.
 */
final class HeadSaver implements AutoCloseable {
  interface Save {
    void run() throws IOException;
  }

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("heads").daemon().factory());
  private final Save save;
  private final Consumer<String> warn;
  private @Nullable CompletableFuture<Boolean> next;
  private boolean isFailing;

  HeadSaver(Save save, Consumer<String> warn) {
    this.save = save;
    this.warn = warn;
    // Reads bring heads too, and signatures come later than their commits.
    var _ = thread.scheduleWithFixedDelay(this::saveNow, 1, 1, SECONDS);
  }

  /**
   * Completes once the heads of this moment are saved. An outcome is true in any case, so a disk
   * that fails holds it back for no more than a second.
   */
  synchronized CompletableFuture<Boolean> saved() {
    if (next == null) {
      next = new CompletableFuture<Boolean>().completeOnTimeout(false, 1, SECONDS);
      thread.execute(this::saveNow);
    }
    return next;
  }

  @Override
  public void close() {
    thread.shutdown();
  }

  private void saveNow() {
    CompletableFuture<Boolean> waiting;
    synchronized (this) {
      waiting = next;
      next = null;
    }
    try {
      save.run();
      isFailing = false;
    } catch (IOException e) {
      if (!isFailing) {
        warn.accept(
            "the heads are not being saved (%s); name another file with --heads".formatted(e));
      }
      isFailing = true;
    }
    if (waiting != null) {
      waiting.complete(!isFailing);
    }
  }
}
