package io.tidemark.server.app;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.VersionNotYetKnown;
import io.tidemark.store.app.InBulk;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.os.ForeignFailure;
import io.tidemark.store.os.HeapShortage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands between the node's threads and one function of an application. Whatever that does, the
 * thread comes back within the time limit, with a result or one of Tidemark's own exceptions.
 *
 * <p>A function that is slow or overruns is {@linkplain Suspensions refused for a while}.
 * Thread-safe. See journal/application-guard.md.
 */
public final class Guard {
  /** A run takes no further argument after this long, so each has nearly the whole limit. */
  private static final long BULK_NANOS = Duration.ofMillis(2).toNanos();

  /** Java cannot end a thread, so a function that keeps this many gets no more. */
  static final int MOST_STUCK = 4;

  private static final Logger LOG = LoggerFactory.getLogger(Guard.class);
  private static final Duration NAMED_FOR = Duration.ofMinutes(1);

  private final String name;
  private final Duration limit;
  private final LongSupplier nanoClock;
  private final List<GuardedRun<?>> overdue = new ArrayList<>();
  private final Suspensions suspensions;
  private final boolean sharesThreads;
  private long namedUntilNanos;
  private long quietUntilNanos;
  private String lastFault = "";

  /** Messages begin with the {@code name}, such as "application shop: its record indexer". */
  Guard(String name, Duration limit, LongSupplier nanoClock) {
    this(name, limit, nanoClock, true);
  }

  /** A function whose callers serve only its own application may be as slow as its limit allows. */
  Guard(String name, Duration limit, LongSupplier nanoClock, boolean sharesThreads) {
    this.sharesThreads = sharesThreads;
    this.name = name;
    this.limit = limit;
    this.nanoClock = nanoClock;
    suspensions = new Suspensions(limit, nanoClock);
    namedUntilNanos = nanoClock.getAsLong();
    quietUntilNanos = namedUntilNanos;
  }

  /** Runs the code on another thread, with {@code loader} as its context class loader. */
  <T extends @Nullable Object> T call(ClassLoader loader, Function<GuardedRun<?>, T> code) {
    return call(loader, () -> name, code);
  }

  /** The same for code that works on an argument, which is asked for again after an overrun. */
  <T extends @Nullable Object> T call(
      ClassLoader loader, Supplier<Object> argument, Function<GuardedRun<?>, T> code) {
    if (isSuspended() || suspensions.refuses(argument.get())) {
      throw failure("is not run for now, as it has taken too long");
    }
    var run = new GuardedRun<T>(loader, code);
    boolean isCharged = sharesThreads;
    try {
      return run.await(limit);
    } catch (TimeoutException e) {
      noteOverdue(run);
      if (run.wasHeldUp()) {
        throw TidemarkException.unavailable("this node was too busy to finish " + name);
      }
      isCharged &= suspensions.suspend(argument.get()); // Many readers may have met the same row.
      throw report("overran its time limit of " + limit.toMillis() + " ms", e);
    } catch (ExecutionException e) {
      Throwable thrown = e.getCause() == null ? e : e.getCause();
      if (thrown instanceof VersionNotYetKnown) {
        throw new VersionNotYetKnown();
      }
      if (thrown instanceof RuntimeException answer && isNoFault(answer)) {
        throw answer;
      }
      if (HeapShortage.isBehind(thrown)) {
        throw TidemarkException.unavailable("this node had no room for " + name);
      }
      TidemarkException failure = report("threw " + ForeignFailure.nameOf(thrown), thrown);
      throw thrown instanceof TidemarkException refusal && refusal.code() != ErrorCode.UNKNOWN
          ? refusal
          : failure;
    } finally {
      long slowNanos = run.slowNanos();
      if (isCharged && slowNanos > 0) {
        suspensions.charge(slowNanos);
      }
    }
  }

  /** One run for several arguments, as {@link InBulk#forFirstOf} describes. */
  <A, R> List<@Nullable R> callForFirstOf(
      ClassLoader loader, List<A> arguments, Function<A, @Nullable R> function) {
    List<@Nullable R> results = Collections.synchronizedList(new ArrayList<>());
    var current = new AtomicReference<A>(arguments.getFirst());
    try {
      var _ =
          call(
              loader,
              current::get,
              run -> {
                long startNanos = System.nanoTime();
                do {
                  R result = function.apply(current.get());
                  run.ifAwaited(() -> results.add(result));
                } while (results.size() < arguments.size()
                    && System.nanoTime() - startNanos < BULK_NANOS
                    && !suspensions.refuses(
                        current.updateAndGet(_ -> arguments.get(results.size()))));
                return true;
              });
    } catch (RuntimeException e) {
      if (results.isEmpty()) {
        throw e;
      }
    }
    return new ArrayList<>(results);
  }

  /** What has lately gone wrong. It quotes no row, since every caller may see a node's status. */
  synchronized Optional<String> fault() {
    if (stuck() > 0) {
      return Optional.of(name + " has not returned");
    }
    return nanoClock.getAsLong() - namedUntilNanos < 0
        ? Optional.of(name + " " + lastFault)
        : Optional.empty();
  }

  /** Whether a function has only passed on that this node cannot read the state just now. */
  public static boolean isPassing(RuntimeException thrown) {
    return thrown instanceof EngineException
        || (thrown instanceof TidemarkException error && error.code().retryable());
  }

  /** A read rule may refuse by throwing. */
  private static boolean isNoFault(RuntimeException thrown) {
    return isPassing(thrown)
        || (thrown instanceof TidemarkException error && error.code() == ErrorCode.FORBIDDEN);
  }

  private synchronized boolean isSuspended() {
    return suspensions.refusesAll() || stuck() >= MOST_STUCK;
  }

  private synchronized void noteOverdue(GuardedRun<?> run) {
    overdue.add(run);
  }

  private int stuck() {
    overdue.removeIf(GuardedRun::hasEnded);
    return overdue.size();
  }

  private TidemarkException report(String fault, Throwable cause) {
    if (note(fault)) {
      LOG.warn("In {} {}", name, fault, cause);
    }
    return failure(fault).withCause(cause);
  }

  /** Returns whether it is time for another line in the log. */
  private synchronized boolean note(String fault) {
    long nowNanos = nanoClock.getAsLong();
    lastFault = fault;
    namedUntilNanos = nowNanos + NAMED_FOR.toNanos();
    if (nowNanos - quietUntilNanos < 0) {
      return false;
    }
    quietUntilNanos = namedUntilNanos;
    return true;
  }

  private TidemarkException failure(String fault) {
    return new TidemarkException(ErrorCode.PROCEDURE_FAILED, name + " " + fault);
  }
}
