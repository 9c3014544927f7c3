package io.tidemark.client;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.Wait;
import io.tidemark.wire.v1.WriteReply;
import io.tidemark.wire.v1.WriteRequest;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** A write through its attempts. It remembers whether an earlier one may still take effect. */
abstract class WriteOperation<T> extends Operation<T> {
  /** Text that can be quoted in a message, and copied back from it unchanged. */
  private static final Pattern QUOTABLE = Pattern.compile("[^\\p{C}\\p{Zl}\\p{Zp}\"]+");

  final Dispatcher dispatcher;
  private final WriteRequest request;

  /** An attempt has ended without saying that it had no effect. */
  private boolean unaccounted;

  private WriteOperation(WriteRequest request, Dispatcher dispatcher) {
    super(Route.WRITE, request.getSerializedSize());
    this.dispatcher = dispatcher;
    this.request = request;
  }

  /** Whether an attempt may still take effect, besides one whose reply is being looked at. */
  final boolean isInDoubt() {
    return unaccounted || openAttempts > 0;
  }

  @Override
  String procedure() {
    return request.getCall().getProcedure();
  }

  @Override
  Request.Builder request() {
    WriteRequest attempt = request;
    if (isInDoubt() && attempt.getWait() == Wait.WAIT_PENDING) {
      attempt = attempt.toBuilder().setWait(Wait.WAIT_COMMITTED).build();
    }
    if (dispatcher.confirmsOnceReadable() && attempt.getWait() == Wait.WAIT_COMMITTED) {
      attempt = attempt.toBuilder().setAheadOfReads(false).build();
    }
    return Request.newBuilder().setWrite(attempt);
  }

  /** Names a request for a message: by its exact ID or not at all, as a near miss runs anew. */
  static String describe(String requestId) {
    return QUOTABLE.matcher(requestId).matches() ? "request \"" + requestId + "\"" : "the request";
  }

  @Override
  void abandoned() {
    unaccounted = true;
  }

  @Override
  void failed(TidemarkException error) {
    super.failed(error);
    unaccounted |= error.code() == ErrorCode.UNKNOWN;
  }

  @Override
  boolean awaitsEarlierAttempts(TidemarkException error) {
    return !unaccounted && openAttempts > 0;
  }

  /** A refusal speaks for its own attempt only: an earlier one may have met another state. */
  @Override
  TidemarkException verdict(TidemarkException error) {
    if (!isInDoubt()) {
      return error;
    }
    return new TidemarkException(
        ErrorCode.UNKNOWN,
        "%s may or may not take effect; send it again under the same request ID (%s)"
            .formatted(describe(request.getRequestId().toStringUtf8()), error.getMessage()),
        error.retryAfter(),
        // The ID in a refusal is that of some other transaction.
        error.code() == ErrorCode.UNKNOWN ? error.version().orElse(null) : null);
  }

  /** It names no ID, since that of one attempt does not tell what becomes of the request. */
  private static TidemarkException stillPending() {
    return new TidemarkException(ErrorCode.UNKNOWN, "an attempt is still Pending");
  }

  /** Ends with a Committed outcome. An attempt that became Invalid is sent again. */
  static class UntilCommitted extends WriteOperation<Outcome> {
    UntilCommitted(Write write, Dispatcher dispatcher) {
      super(write.request(Wait.WAIT_COMMITTED), dispatcher);
    }

    @Override
    Outcome result(Reply reply, Link from) {
      Outcome outcome = Outcome.of(reply.getWrite());
      return switch (Wire.status(reply.getWrite().getStatus())) {
        case COMMITTED -> {
          dispatcher.committed(outcome.id());
          yield outcome;
        }
        case INVALID -> throw TidemarkException.unavailable(outcome.id() + " became Invalid");
        case PENDING -> throw stillPending();
      };
    }
  }

  /**
   * One try of a transaction. A conflict ends it at once, so that the next try need not wait for a
   * node that was left.
   */
  static final class Try extends UntilCommitted {
    /** After a failure: whether every attempt has been refused, once that is known. */
    final CompletableFuture<Boolean> hadNoEffect = new CompletableFuture<>();

    Try(Write write, Dispatcher dispatcher) {
      super(write, dispatcher);
    }

    @Override
    boolean awaitsEarlierAttempts(TidemarkException error) {
      return error.code() != ErrorCode.CONFLICT && super.awaitsEarlierAttempts(error);
    }

    @Override
    void failed(TidemarkException error) {
      super.failed(error);
      if (error.code() == ErrorCode.UNKNOWN) {
        hadNoEffect.complete(false);
      }
    }

    @Override
    void abandoned() {
      super.abandoned();
      hadNoEffect.complete(false);
    }

    @Override
    void succeededTooLate(Reply reply, Link from) {
      if (Wire.status(reply.getWrite().getStatus()) != TxStatus.INVALID) {
        hadNoEffect.complete(false);
      } else if (openAttempts == 0) {
        hadNoEffect.complete(true);
      }
    }

    @Override
    void failedTooLate(TidemarkException error) {
      if (error.code() == ErrorCode.UNKNOWN || openAttempts == 0) {
        hadNoEffect.complete(error.code() != ErrorCode.UNKNOWN);
      }
    }
  }

  /**
   * Ends as soon as the write has an ID, and leaves a {@link Watch} for its final status. While an
   * earlier attempt may still take effect, it waits for a commit, as Invalid would not be the
   * truth.
   */
  static final class UntilIssued extends WriteOperation<TxHandle> {
    UntilIssued(Write write, Dispatcher dispatcher) {
      super(write.request(Wait.WAIT_PENDING), dispatcher);
    }

    @Override
    TxHandle result(Reply reply, Link from) {
      WriteReply write = reply.getWrite();
      Outcome outcome = Outcome.of(write);
      TxStatus status = Wire.status(write.getStatus());
      if (status == TxStatus.INVALID) {
        throw TidemarkException.unavailable(outcome.id() + " became Invalid");
      }
      if (status == TxStatus.COMMITTED) {
        dispatcher.committed(outcome.id());
        return new TxHandle(outcome, CompletableFuture.completedFuture(status), dispatcher);
      }
      if (isInDoubt()) {
        throw stillPending();
      }
      dispatcher.ownWrites().pending(outcome.id());
      Watch watch = new Watch(outcome.id(), dispatcher);
      dispatcher.adopt(watch);
      from.expectFinal(watch);
      return new TxHandle(outcome, watch.future, dispatcher);
    }
  }
}
