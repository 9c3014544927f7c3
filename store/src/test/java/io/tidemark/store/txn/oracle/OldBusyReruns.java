package io.tidemark.store.txn.oracle;

import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls that are running again on this node, in any term. A procedure that never returns cannot
 * be stopped, so this keeps it from taking every thread that runs others' calls again. Thread-safe.
 */
final class OldBusyReruns {
  private static final int MOST_LAPSED = OldRerunLimits.MAX_RERUNS / 4;

  private final LongSupplier clock;
  private final Set<Run> runs = ConcurrentHashMap.newKeySet();

  OldBusyReruns(LongSupplier clock) {
    this.clock = clock;
  }

  /** Close it when the call has returned. */
  final class Run implements AutoCloseable {
    private final String procedure;
    private final long beganNanos = clock.getAsLong();

    private Run(String procedure) {
      this.procedure = procedure;
    }

    private boolean isLapsedAt(Run next) {
      return next.beganNanos - beganNanos > OldRerunLimits.LAPSE_NANOS
          && procedure.equals(next.procedure);
    }

    @Override
    public void close() {
      runs.remove(this);
    }
  }

  /** Null if too many of its procedure's calls have outlasted their reservations and go on. */
  @Nullable Run tryBegin(Request request) {
    var next = new Run(request.operation() instanceof Operation.Call call ? call.procedure() : "");
    if (runs.size() >= MOST_LAPSED
        && runs.stream().filter(run -> run.isLapsedAt(next)).count() >= MOST_LAPSED) {
      return null;
    }
    runs.add(next);
    return next;
  }
}
