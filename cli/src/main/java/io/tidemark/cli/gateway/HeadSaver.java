package io.tidemark.cli.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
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
  private final AtomicBoolean isFailing = new AtomicBoolean();
  private final Save save;
  private final Duration timeout;
  private final Consumer<String> warn;

  /** Those who wait for the save that has yet to begin. Null if none is due. */
  private @Nullable CompletableFuture<Boolean> next;

  HeadSaver(Save save, Duration timeout, Consumer<String> warn) {
    this.save = save;
    this.timeout = timeout;
    this.warn = warn;
    // Signatures come later than their commits.
    var _ = thread.scheduleWithFixedDelay(this::saveNow, 1, 1, SECONDS);
  }

  /** What a program is told in place of a reply whose heads were not saved. */
  static TidemarkException withheld(boolean wasAWrite) {
    String why = "the gateway cannot save its heads, and so withholds the answer; ";
    return wasAWrite
        ? new TidemarkException(ErrorCode.UNKNOWN, why + "send it again under the same request ID")
        : TidemarkException.unavailable(why + "ask again");
  }

  /** Tells, within the timeout, whether the heads of this moment are on disk. */
  synchronized CompletableFuture<Boolean> saved() {
    if (next == null) {
      thread.execute(this::saveNow);
    }
    if (next == null || next.isDone()) {
      next =
          new CompletableFuture<Boolean>().completeOnTimeout(false, timeout.toNanos(), NANOSECONDS);
      var _ = next.thenAccept(isSaved -> noteOutcome(isSaved, "their disk or lock is stuck"));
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
    boolean isSaved = false;
    try {
      save.run();
      isSaved = true;
      noteOutcome(true, "");
    } catch (IOException | RuntimeException e) {
      noteOutcome(false, e.toString());
    }
    if (waiting != null) {
      waiting.complete(isSaved);
    }
  }

  private void noteOutcome(boolean isSaved, String trouble) {
    if (!isFailing.getAndSet(!isSaved) && !isSaved) {
      warn.accept(
          "the heads are not being saved (%s), so answers are withheld; name another file with --heads"
              .formatted(trouble));
    }
  }
}
