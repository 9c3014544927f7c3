package io.tidemark.store.txn;

import com.google.common.collect.Lists;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Decline;
import io.tidemark.store.Store;
import io.tidemark.store.data.Batch;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.txn.Prepared.Ending;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.Window;
import io.tidemark.store.window.WindowView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts prepared transactions in order, for one term. It belongs to the store's writer thread, runs
 * no user code and never waits.
 *
 * <p>A transaction gets its ID only if every key and range that it read is, at that moment, as it
 * read it. The window holds every write since the transaction's snapshot, or the transaction runs
 * again, so that check needs nothing else. Each submitted attempt gets exactly one outcome.
 *
 * @param <T> the caller's token for an attempt
 */
public final class Sequencer<T> {
  private static final Duration FULL_WAIT = Duration.ofMillis(100);

  /** Where the sequencer's work goes. Called on the writer thread; must not call the sequencer. */
  public interface Output<T> {
    /** A sealed batch, already applied to the store, for the log. */
    void append(Batch batch);

    /** Comes after the {@link #append} of every transaction that the outcome depends on. */
    void outcome(T token, Outcome outcome);

    /** Have an executor call {@link Rerun#run}, and then pass it to {@link Sequencer#resume}. */
    void rerun(Rerun<T> rerun);
  }

  private final Store store;
  private final Window window;
  private final Output<T> output;
  private final OpenBatch batch;
  private final Prefetcher prefetcher;
  private final Reservations<T> reservations;
  private final List<T> heldTokens = new ArrayList<>();
  private final List<Outcome> heldOutcomes = new ArrayList<>();
  private long lostRaces;
  private boolean closed;

  public Sequencer(Store store, long term, Output<T> output) {
    this.store = store;
    this.window = store.window();
    this.output = output;
    this.batch = new OpenBatch(store, term);
    this.prefetcher = new Prefetcher(window);
    this.reservations = new Reservations<>(store, prepared -> hold(prepared, crowded()));
  }

  /** Takes the next transaction. Its outcome comes at a later {@link #flush}, or sooner. */
  public void submit(Prepared<T> prepared) {
    if (closed) {
      output.outcome(prepared.token(), notLeading());
      return;
    }
    sequence(prepared);
    if (batch.isFull()) {
      seal();
    }
  }

  /** Like a {@link #submit} of each in turn, but cheaper. */
  public void submitAll(List<Prepared<T>> all) {
    for (List<Prepared<T>> group : Lists.partition(all, Prefetcher.TRANSACTIONS)) {
      prefetcher.prefetch(group);
      group.forEach(this::submit);
    }
  }

  /** Takes back a rerun that this sequencer sent. Once closed, it refuses the rerun's attempts. */
  public void resume(Rerun<T> rerun) {
    List<Prepared<T>> waiters = reservations.release(rerun);
    if (rerun.results().isEmpty()) {
      rerun.attempts().forEach(attempt -> output.outcome(attempt.token, notLeading()));
    } else {
      rerun.attempts().getFirst().defeats++; // Only matters if it loses now.
      rerun.results().forEach(this::submit);
    }
    waiters.forEach(this::submit);
  }

  /**
   * Seals the open batch, delivers outcomes and sends reruns. Call it after each round of submits,
   * before anything else changes the store, and every few milliseconds unless {@link #isIdle}.
   */
  public void flush(long nowNanos) {
    for (Rerun<T> late = reservations.overdue(nowNanos);
        late != null;
        late = reservations.overdue(nowNanos)) {
      reservations.release(late).forEach(this::submit);
    }
    seal();
    reservations.send(nowNanos).forEach(output::rerun);
  }

  /** Whether a flush has nothing to do, now or later. */
  public boolean isIdle() {
    return heldTokens.isEmpty() && reservations.isEmpty();
  }

  /** How often a run turned out to be stale, conflicts included. */
  public long lostRaces() {
    return lostRaces;
  }

  /** Ends the term: drops the open batch, and refuses all that waits or is submitted later. */
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    batch.discard();
    reservations.clear().forEach(attempt -> heldTokens.add(attempt.token));
    heldTokens.forEach(token -> output.outcome(token, notLeading()));
    heldTokens.clear();
    heldOutcomes.clear();
  }

  private void sequence(Prepared<T> prepared) {
    if (batch.isEmpty() && prepared.ending instanceof Ending.Ran && store.isFull()) {
      hold(prepared, windowFull());
    } else if (!canValidate(prepared)) {
      lose(prepared, null);
    } else {
      Outcome duplicate = duplicateOf(prepared);
      StoredKey stale = duplicate == null ? staleRead(prepared) : null;
      if (duplicate != null) {
        hold(prepared, duplicate);
      } else if (stale != null) {
        lose(prepared, stale);
      } else if (!reservations.parkIfBlocked(prepared)) {
        hold(prepared, conclude(prepared));
      }
    }
  }

  /** Whether the run's snapshot still stands, and the window has every write that followed it. */
  private boolean canValidate(Prepared<T> prepared) {
    boolean needsWindow =
        prepared.ending instanceof Ending.Ran
            || !(prepared.accesses.isEmpty() && prepared.ranges.isEmpty());
    return !prepared.lineage.undid(prepared.rangesSeqno)
        && (!needsWindow || prepared.seqno >= window.view().floor());
  }

  /** The answer if another attempt at this request was sequenced while this one ran. */
  private @Nullable Outcome duplicateOf(Prepared<T> prepared) {
    if (prepared.ending instanceof Ending.Ran ran && ran.record() != null) {
      Versioned earlier = window.findAbove(ran.record().key(), prepared.seqno);
      return earlier == null ? null : ran.record().answerFrom(earlier);
    }
    return null;
  }

  /** Brings each access's prior up to date, and returns a key whose read no longer holds. */
  private @Nullable StoredKey staleRead(Prepared<T> prepared) {
    List<Access> accesses = prepared.accesses;
    for (int i = 0; i < accesses.size(); i++) {
      Access access = accesses.get(i);
      Versioned newer = window.findAbove(access.key, prepared.seqno);
      access.prior = newer == null ? access.fetched : WindowView.valueOf(newer);
      access.isPriorKnown = newer != null || access.isFetched;
      if (!access.isCurrent(newer != null)) {
        return access.key;
      }
    }
    byte[] inRange =
        prepared.ranges.isEmpty()
            ? null
            : window.anyWritten(prepared.rangeUnion, prepared.rangesSeqno);
    return inRange == null ? null : new StoredKey(inRange);
  }

  private Outcome conclude(Prepared<T> prepared) {
    return switch (prepared.ending) {
      case Ending.Answered answered -> answered.outcome();
      case Ending.Ran ran -> {
        try {
          resolveWrites(prepared.accesses);
        } catch (Decline decline) {
          yield issue(prepared, List.of(), ran, new Result.Declined(decline.reason()));
        } catch (TidemarkException notACounter) {
          yield new Outcome.Refused(notACounter);
        }
        yield issue(prepared, prepared.accesses, ran, ran.result());
      }
    };
  }

  private static void resolveWrites(List<Access> accesses) {
    for (int i = 0; i < accesses.size(); i++) {
      Access access = accesses.get(i);
      access.resolve(access.prior == null ? null : access.prior.value());
    }
  }

  private Outcome issue(Prepared<T> prepared, List<Access> writes, Ending.Ran ran, Result result) {
    TxId id = batch.add(writes, ran.record(), result, prepared.attempt.arrivalMillis);
    return new Outcome.Applied(id, result, false);
  }

  private void lose(Prepared<T> prepared, @Nullable StoredKey stale) {
    lostRaces++;
    if (stale != null && prepared.isClientTransaction()) {
      hold(prepared, new Outcome.Refused(ClientTransactions.conflict(stale.bytes())));
    } else if (prepared.attempt.request.operation() instanceof Operation.Shipped) {
      hold(prepared, Preparer.RUN_IT_HERE);
    } else if (prepared.attempt.defeats > 0 && prepared.runNanos > Reservations.LAPSE_NANOS) {
      hold(prepared, tooSlow());
    } else {
      reservations.lost(prepared, stale);
    }
  }

  private void hold(Prepared<T> prepared, Outcome outcome) {
    heldTokens.add(prepared.token());
    heldOutcomes.add(outcome);
  }

  private void seal() {
    if (!batch.isEmpty()) {
      output.append(batch.seal());
    }
    for (int i = 0; i < heldTokens.size(); i++) {
      output.outcome(heldTokens.get(i), heldOutcomes.get(i));
    }
    heldTokens.clear();
    heldOutcomes.clear();
  }

  private static Outcome windowFull() {
    return new Outcome.Refused(
        TidemarkException.overloaded(
            "too many writes are waiting for a majority or for the disk", FULL_WAIT));
  }

  private static Outcome crowded() {
    return new Outcome.Refused(
        TidemarkException.overloaded("too many transactions are waiting for one key", FULL_WAIT));
  }

  private static Outcome tooSlow() {
    return new Outcome.Refused(
        new TidemarkException(
            ErrorCode.OVERLOADED,
            "the transaction runs too long to have busy keys held for it; make it smaller",
            Duration.ofSeconds(5),
            null));
  }

  private static Outcome notLeading() {
    return new Outcome.Refused(TidemarkException.unavailable("this node no longer leads"));
  }
}
