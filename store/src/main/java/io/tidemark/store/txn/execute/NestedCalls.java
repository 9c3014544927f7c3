package io.tidemark.store.txn.execute;

import io.tidemark.api.Json;
import io.tidemark.api.Limits;
import io.tidemark.api.procedure.Attempted;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.store.os.ContextLoader;
import io.tidemark.store.window.StoredKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The procedures that one run's procedure calls, and the steps that they leave for its end. It
 * knows which of them runs now, since that decides what may be written. Most runs never have one.
 */
final class NestedCalls {
  private static final int MOST_NESTED_CALLS = 16;

  /** A step for the end, which runs with the rights of the procedure that gave it. */
  private record LastStep(
      @Nullable Procedure<?> givenBy,
      @Nullable String callingApplication,
      boolean onlyReads,
      int callNumber,
      @Nullable ClassLoader loader,
      Runnable body) {}

  private final TransactionContext context;

  /** The procedure that another has called, while it runs. */
  private @Nullable Procedure<?> called;

  /** The application whose procedure has called {@link #called}. */
  private @Nullable String callingApplication;

  /** The called procedure in which the run's first failure arose. */
  private @Nullable Procedure<?> failedIn;

  private @Nullable NumberedCalls numberedCalls;
  private @Nullable List<LastStep> lastSteps;
  private boolean onlyReads;
  private int depth;

  NestedCalls(TransactionContext context, boolean onlyReads) {
    this.context = context;
    this.onlyReads = onlyReads;
  }

  @Nullable Procedure<?> called() {
    return called;
  }

  @Nullable String callingApplication() {
    return callingApplication;
  }

  /** Whether a query is among the procedures that run now, with no attempt after it. */
  boolean onlyReads() {
    return onlyReads;
  }

  void noteFirstFailure() {
    failedIn = called;
  }

  @Nullable String failedCallee() {
    return failedIn == null ? null : failedIn.name();
  }

  /** The bound, with the number of the present call if calls are numbered. */
  Bound numbered(StoredKey key, Bound bound) {
    return numberedCalls == null ? bound : numberedCalls.number(key, bound);
  }

  @Nullable Object call(String name, Object arguments) {
    Procedure<?> outer = called;
    String outerApplication = callingApplication;
    boolean outerOnlyReads = onlyReads;
    boolean returned = false;
    try {
      context.time().step();
      Limits.require("the depth of calls", ++depth, MOST_NESTED_CALLS);
      String calling = context.runningProcedure();
      String application = calling == null ? null : context.catalog().ownerOf(calling);
      if (!Objects.equals(application, context.catalog().ownerOf(name))) {
        callingApplication = application;
      }
      called = context.procedure(name);
      onlyReads |= called.isQuery();
      Object result = run(called, arguments);
      context.requireIntact();
      returned = true;
      return result;
    } catch (RuntimeException e) {
      throw context.failed(e);
    } finally {
      depth--;
      called = outer;
      callingApplication = outerApplication;
      onlyReads = outerOnlyReads;
      context.setHalfDone(!returned);
    }
  }

  Attempted attempt(String name, Object arguments) {
    boolean isDryRun = onlyReads;
    int firstStep = lastSteps == null ? 0 : lastSteps.size();
    Savepoint start = context.readWriteSet().save();
    Runnable undo = undoing(start);
    try {
      onlyReads = false;
      Object result = call(name, arguments);
      tryEnding(start, firstStep);
      if (isDryRun) {
        undo.run();
      } else {
        context.readWriteSet().release(start);
      }
      return new Attempted(result, null);
    } catch (RuntimeException e) {
      // What the store threw first counts, and not what the procedure made of it.
      if (!(context.firstFailureOr(e) instanceof Decline decline)) {
        throw context.failed(e);
      }
      context.forgetFailure();
      failedIn = null;
      undo.run();
      return new Attempted(null, decline.reason());
    } catch (Error e) {
      context.setHalfDone(true); // The call is neither kept nor undone.
      throw e;
    } finally {
      onlyReads = isDryRun;
    }
  }

  /**
   * Throws the decline that an attempted call would meet if the transaction ended now. Its last
   * steps are run for that, and undone, because they must also hold after all that follows.
   */
  private void tryEnding(Savepoint start, int firstStep) {
    context.readWriteSet().requireWithinBoundsSince(start);
    if (lastSteps != null && lastSteps.size() > firstStep) {
      Savepoint trial = context.readWriteSet().save();
      Runnable undo = undoing(trial);
      try {
        runLastSteps(firstStep);
        context.requireIntact();
        context.readWriteSet().requireWithinBoundsSince(trial);
      } finally {
        undo.run();
      }
    }
  }

  /** Returns what takes the run back to a savepoint that has just been opened. */
  private Runnable undoing(Savepoint point) {
    int appendedBefore = context.appendedRows();
    int boundsBefore = numberedCalls == null ? 0 : numberedCalls.count();
    int stepsBefore = lastSteps == null ? 0 : lastSteps.size();
    return () -> {
      context.readWriteSet().rollBackTo(point);
      context.undoAppendsAfter(appendedBefore);
      if (numberedCalls != null) {
        numberedCalls.undoTo(boundsBefore);
      }
      if (lastSteps != null) {
        lastSteps.subList(stepsBefore, lastSteps.size()).clear();
      }
    };
  }

  void beginCall(int number) {
    Objects.checkIndex(number, Integer.MAX_VALUE);
    if (called == null) {
      if (numberedCalls == null) {
        numberedCalls = new NumberedCalls();
      }
      numberedCalls.current = number;
    }
  }

  /** What {@link #beginCall} was last given, or {@link Decline#NO_CALL}. */
  int callNumber() {
    return numberedCalls == null ? Decline.NO_CALL : numberedCalls.current;
  }

  private <A> @Nullable Object run(Procedure<A> procedure, Object arguments) {
    Class<A> type = procedure.arguments();
    try (var _ = ContextLoader.use(context.catalog().loaderOf(procedure.name()))) {
      A bound =
          type.isInstance(arguments)
              ? type.cast(arguments)
              : Json.readArguments(Json.write(arguments), type);
      return procedure.body().run(context, bound);
    }
  }

  void atEnd(Runnable step) {
    if (lastSteps == null) {
      lastSteps = new ArrayList<>();
    }
    try {
      Limits.require(
          "the number of steps at the end", lastSteps.size() + 1, Limits.TRANSACTION_KEYS);
    } catch (RuntimeException e) {
      throw context.failed(e);
    }
    lastSteps.add(stepHere(step));
  }

  /** Runs the steps of {@link #atEnd}, and any that those add. */
  void runLastSteps() {
    if (lastSteps != null) {
      runLastSteps(0);
    }
  }

  private void runLastSteps(int first) {
    List<LastStep> all = Objects.requireNonNull(lastSteps);
    LastStep here = stepHere(() -> {});
    try {
      for (int i = first; i < all.size(); i++) {
        takeRightsOf(all.get(i));
        if (numberedCalls != null) {
          numberedCalls.current = all.get(i).callNumber();
        }
        try (var _ = ContextLoader.use(all.get(i).loader())) {
          all.get(i).body().run();
        }
      }
    } finally {
      takeRightsOf(here);
    }
  }

  private LastStep stepHere(Runnable body) {
    return new LastStep(
        called, callingApplication, onlyReads, callNumber(), ContextLoader.current(), body);
  }

  private void takeRightsOf(LastStep step) {
    called = step.givenBy();
    callingApplication = step.callingApplication();
    onlyReads = step.onlyReads();
  }
}
