package io.tidemark.store.txn.execute;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.os.ForeignFailure;
import io.tidemark.store.os.HeapShortage;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what the caller is told of a run that threw, and logs what is not the caller's fault. */
final class RunFailures {
  private static final Logger LOG = LoggerFactory.getLogger(RunFailures.class);
  private static final int MESSAGE_CHARS = 4096;
  private static final Duration LONGEST_WAIT = Duration.ofDays(7);

  /** A line a second for each procedure, so that one which keeps failing hides no other. */
  private final Cache<String, RateLimiter> logRates =
      Caffeine.newBuilder().maximumSize(1024).executor(Runnable::run).build();

  /** How messages and logs name what a request runs. */
  static String nameOf(Request request) {
    return request.operation() instanceof Operation.Call call
        ? "procedure " + Bytes.utf8(call.procedure())
        : "the transaction";
  }

  TidemarkException refusal(Request request, TransactionContext run, Throwable original) {
    Throwable thrown = ForeignFailure.describable(original);
    ReadWriteSet read = run.readWriteSet();
    String callee = run.failedCallee();
    String what = nameOf(request) + (callee == null ? "" : " called " + callee + ", which");
    String fault = "threw " + ForeignFailure.nameOf(thrown);
    if (thrown instanceof TidemarkException refusal && refusal.code() != ErrorCode.UNKNOWN) {
      if (refusal.malformedInput().filter(read::showed).isPresent()) {
        fault = "could not decode a stored row";
      } else {
        if (refusal.code() == ErrorCode.PROCEDURE_FAILED) {
          log(request, refusal);
        }
        return bounded(refusal);
      }
    }
    log(request, thrown);
    if (HeapShortage.isBehind(thrown)) {
      return TidemarkException.unavailable("this node had no room for " + nameOf(request))
          .withCause(thrown);
    }
    if (thrown instanceof OutOfMemoryError && run.lackedIndex()) {
      // The rebuild takes much of the heap, and the run has to read far more than it would.
      return TidemarkException.unavailable(
              "this node is still indexing the record, and had no room for " + nameOf(request))
          .withCause(thrown);
    }
    // The exception's own message stays in the log: it may hold what the caller must not read.
    TidemarkException refusal =
        original instanceof EngineException
            ? TidemarkException.unavailable("this node could not read its disk")
            : new TidemarkException(
                ErrorCode.PROCEDURE_FAILED,
                "%s %s; the leader's log has the details".formatted(what, fault));
    return refusal.withCause(thrown);
  }

  /** A procedure's own error crosses links that all callers share, and is held by the leader. */
  private static TidemarkException bounded(TidemarkException error) {
    Duration wait =
        Comparators.max(Duration.ZERO, Comparators.min(error.retryAfter(), LONGEST_WAIT));
    if (error.getMessage().length() <= MESSAGE_CHARS && wait.equals(error.retryAfter())) {
      return error;
    }
    String message = Ascii.truncate(error.getMessage(), MESSAGE_CHARS, "...");
    return new TidemarkException(error.code(), message, wait, error.version().orElse(null));
  }

  private void log(Request request, Throwable thrown) {
    String what = nameOf(request);
    if (logRates.get(what, _ -> RateLimiter.create(1)).tryAcquire()) {
      LOG.warn("{} failed for {}", what, request.caller().name(), thrown);
    }
  }
}
