package io.tidemark.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A call's result, which knows whether its caller has given up waiting for it. */
final class CallFuture<T> extends CompletableFuture<T> {
  private volatile boolean givenUp;

  /** Fails the call, and says whether the caller gets to see that. */
  boolean deliver(Throwable failure) {
    return completeExceptionally(failure) && !givenUp;
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      return super.get();
    } catch (InterruptedException e) {
      if (giveUp()) {
        throw e;
      }
      Thread.currentThread().interrupt();
      return super.get();
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return super.get(timeout, unit);
    } catch (InterruptedException | TimeoutException e) {
      if (giveUp()) {
        throw e;
      }
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      return super.get();
    }
  }

  /** False if the result has come meanwhile, as it then counts as delivered. */
  private boolean giveUp() {
    givenUp = true;
    return !isDone();
  }
}
