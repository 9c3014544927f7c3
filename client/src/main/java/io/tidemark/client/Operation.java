package io.tidemark.client;

import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import org.jspecify.annotations.Nullable;

/** One call, through all of its attempts. Once submitted, it belongs to the client's loop. */
abstract class Operation<T> {
  final CallFuture<T> future = new CallFuture<>();
  final Route route;

  /** The size of the request, where it can be large. */
  final int bytes;

  long submittedAtNanos;
  long deadlineNanos = Alarm.NEVER;

  /** Its place in the order of submission. */
  long number;

  /** The link of its latest attempt while that is unanswered, and the attempt's tag there. */
  @Nullable Link link;

  int tag;

  /** Attempts that were sent and may yet be answered. */
  int openAttempts;

  /** Whether it is in the backlog or among the retries. Its latest attempt may still be open. */
  boolean waiting;

  /** Whether it has ended. The future cannot say, as its holder may cancel it. */
  boolean ended;

  long retryAtNanos;
  int failures;
  @Nullable TidemarkException lastError;

  Operation(Route route, int bytes) {
    this.route = route;
    this.bytes = bytes;
  }

  final boolean isWrite() {
    return route.kind() == Route.Kind.WRITE;
  }

  /** The procedure that its attempts have called; empty if none. */
  String procedure() {
    return "";
  }

  /** The next attempt, without its tag. */
  abstract Request.Builder request();

  /** Turns a reply other than a failure into the result, or throws as if it were one. */
  abstract T result(Reply reply, Link from);

  /** An attempt was sent, and its reply will never be read. */
  void abandoned() {}

  /** An attempt has succeeded after the operation had ended. */
  void succeededTooLate(Reply reply, Link from) {}

  /** An attempt has failed after the operation had ended. */
  void failedTooLate(TidemarkException error) {}

  /** Whether this final error waits for the answers to attempts that were left on other nodes. */
  boolean awaitsEarlierAttempts(TidemarkException error) {
    return false;
  }

  /** What the failure of an attempt means for the operation. */
  TidemarkException meaning(TidemarkException error) {
    return error;
  }

  /** An attempt failed. */
  void failed(TidemarkException error) {
    lastError = error;
  }

  /** What the caller is told when the operation ends with this error. */
  TidemarkException verdict(TidemarkException error) {
    return error;
  }

  /** The caller has been given the {@link #verdict}. */
  void failureDelivered() {}

  /**
   * Whether it keeps up what the client already holds, and so is never refused for lack of room.
   */
  boolean isUpkeep() {
    return false;
  }

  /** Whether its node must first have all that the client knows to be Committed by now. */
  boolean showsHeadsFirst() {
    return false;
  }

  /** Whether it goes on, unheard, after its caller was told that no node accepts this client. */
  boolean outlastsRefusal() {
    return false;
  }

  /** Whether it is a read that only a node in touch with a majority answers. */
  boolean readsUnderALease() {
    return false;
  }
}
