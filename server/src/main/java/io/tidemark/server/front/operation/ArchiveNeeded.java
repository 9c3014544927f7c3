package io.tidemark.server.front.operation;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Thrown by a read that finds it needs the archive while on a thread that others share. An archive
 * can hang for good, so the read starts again on the threads that are kept for waiting on it.
 */
final class ArchiveNeeded extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** A read gets {@code UNAVAILABLE} after this long, though its thread may go on waiting. */
  static final Duration DEADLINE = Duration.ofSeconds(30);

  ArchiveNeeded() {
    super(null, null, false, false);
  }

  /** The result of the local attempt or, if that needed the archive, of the second. */
  static <T> CompletableFuture<T> ifSo(
      CompletableFuture<T> local, Supplier<CompletableFuture<T>> withArchive) {
    return local.exceptionallyCompose(
        thrown ->
            thrown.getCause() instanceof ArchiveNeeded
                ? Tasks.within(DEADLINE, withArchive.get())
                : CompletableFuture.failedFuture(thrown));
  }
}
