package io.tidemark.server.archive;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Gives up on a request that hangs, as one to a mount can for ever. It is for a node that could ask
 * its peers instead, and it only reads. Thread-safe.
 *
 * @param patience how long the next request may take
 */
record ImpatientStore(ObjectStore store, Supplier<Duration> patience) implements ObjectStore {
  static final Duration PATIENCE = Duration.ofSeconds(20);

  /** A request that hangs keeps its thread. */
  private static final Semaphore THREADS = new Semaphore(64);

  ImpatientStore(ObjectStore store, Duration patience) {
    this(store, () -> patience);
  }

  @Override
  public byte[] get(String name) throws IOException {
    return inTime(() -> store.get(name));
  }

  @Override
  public <T> T read(String name, Opener<T> opener) throws IOException {
    return inTime(() -> store.read(name, opener));
  }

  @Override
  public List<String> list(String folder, String after, int limit) throws IOException {
    return inTime(() -> store.list(folder, after, limit));
  }

  @Override
  public void put(String name, byte[] content) {
    throw new UnsupportedOperationException("it only reads");
  }

  @Override
  public void delete(String name) {
    throw new UnsupportedOperationException("it only reads");
  }

  @Override
  public void close() {
    store.close();
  }

  private <T> T inTime(Callable<T> request) throws IOException {
    Duration allowed = patience.get();
    if (!THREADS.tryAcquire()) {
      throw new IOException("it has yet to answer earlier requests");
    }
    var task =
        new FutureTask<>(
            () -> {
              try {
                return request.call();
              } finally {
                THREADS.release();
              }
            });
    var _ = Thread.ofPlatform().name("archive-request").daemon().start(task);
    try {
      return task.get(allowed.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException own
          ? own
          : new IOException(String.valueOf(e.getCause()), e);
    } catch (TimeoutException e) {
      throw new IOException("it has not answered within " + allowed.toMillis() + " ms", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is stopping");
    }
  }
}
