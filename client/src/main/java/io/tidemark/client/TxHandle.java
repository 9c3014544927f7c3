package io.tidemark.client;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A transaction that has an ID and may still be undone. The cluster pushes its final status. While
 * no node can vouch for one, the handle stays Pending.
 */
public final class TxHandle {
  private final Outcome outcome;
  private final CompletableFuture<TxStatus> finalStatus;
  private final Dispatcher dispatcher;

  TxHandle(Outcome outcome, CompletableFuture<TxStatus> finalStatus, Dispatcher dispatcher) {
    this.outcome = outcome;
    this.finalStatus = finalStatus;
    this.dispatcher = dispatcher;
  }

  public TxId id() {
    return outcome.id();
  }

  /** What the transaction did. It holds only once the status is Committed. */
  public Outcome tentativeOutcome() {
    return outcome;
  }

  /** The status as far as this client knows. Asks nobody. */
  public TxStatus status() {
    return finalStatus.isDone() && !finalStatus.isCompletedExceptionally()
        ? finalStatus.join()
        : TxStatus.PENDING;
  }

  /**
   * Completes with Committed or Invalid, however long that takes. Fails with {@code UNKNOWN} if the
   * client is closed or shut out.
   */
  public CompletableFuture<TxStatus> whenFinal() {
    return finalStatus.copy();
  }

  /** Waits for the final status, and returns Pending if the time runs out first. */
  public TxStatus await(Duration timeout) {
    return dispatcher.await(
        whenFinal()
            .completeOnTimeout(
                TxStatus.PENDING, TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS));
  }
}
