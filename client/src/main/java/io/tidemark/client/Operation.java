package io.tidemark.client;

import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One call, through all of its attempts. Once submitted, it belongs to the client's loop. */
abstract class Operation<T> {
  final CompletableFuture<T> future = new CompletableFuture<>();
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

  /** The next attempt, without its tag. */
  abstract Request.Builder request();

  /** Turns a reply other than a failure into the result, or throws as if it were one. */
  abstract T result(Reply reply, Link from);

  /** An attempt was sent, and its reply will never be read. */
  void abandoned() {}

  /** An attempt failed. */
  void failed(TidemarkException error) {
    lastError = error;
  }

  /** What the caller is told when the operation ends with this error. */
  TidemarkException verdict(TidemarkException error) {
    return error;
  }
}
