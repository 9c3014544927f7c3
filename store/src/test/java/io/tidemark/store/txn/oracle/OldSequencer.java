package io.tidemark.store.txn.oracle;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.oracle.OldPrepared.Ending;
import io.tidemark.store.txn.time.SequencerTime;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.Window;
import io.tidemark.store.window.WindowView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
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
public final class OldSequencer<T> {
  private static final Duration FULL_WAIT = Duration.ofMillis(100);

  /** How many keys of parked transactions are validated again between two flushes. */
  private static final int WOKEN_KEYS = 8192;

  /** What became of a run. */
  private enum Fate {
    /** It has its ID, and made its writes. */
    WROTE,
    /** It was stale. */
    LOST,
    /** It was parked, or was answered without its writes. */
    OTHER
  }

  /** Where the sequencer's work goes. Called on the writer thread; must not call the sequencer. */
  public interface Output<T> {
    /** A sealed batch, already applied to the store, for the log. */
    void append(TxBatch batch);

    /** Comes after the {@link #append} of every transaction that the outcome depends on. */
    void outcome(T token, Outcome outcome);

    /**
     * Have an executor call {@link OldRerun#run}, and then pass it to {@link OldSequencer#resume}.
     */
    void rerun(OldRerun<T> rerun);

    /**
     * Whether transactions become final without the caller's doing. Only then can a refusal wait
     * until the state that it rests on is committed.
     */
    default boolean commitsByItself() {
      return true;
    }

    /** Whether the callers are several parties, so that one must not hold up the others often. */
    default boolean isShared() {
      return true;
    }

    /** False while a release that lets dates fall may still lead. */
    default boolean keepsDatesInOrder() {
      return true;
    }

    /**
     * The date for the next batch. One that is before the latest is not used.
     *
     * @param latestMillis the latest date so far, or zero
     */
    default long dateAfter(long latestMillis, long wallMillis) {
      return wallMillis;
    }
  }

  private final Store store;
  private final Window window;
  private final Output<T> output;
  private final OldOpenBatch batch;
  private final OldPrefetcher prefetcher;
  private final OldReservations<T> reservations;
  private final List<T> heldTokens = new ArrayList<>();
  private final List<Outcome> heldOutcomes = new ArrayList<>();
  private final OldWaitingRefusals<T> refusals = new OldWaitingRefusals<>();

  /** The reruns whose calls are still owed an outcome, oldest first. */
  private final SequencedSet<OldRerun<T>> away = new LinkedHashSet<>();

  private final SequencerTime time = new SequencerTime();
  private int wokenKeys;
  private long lostRaces;
  private boolean closed;

  public OldSequencer(Store store, long term, Output<T> output) {
    this.store = store;
    this.window = store.window();
    this.output = output;
    this.batch = new OldOpenBatch(store, term);
    this.prefetcher = new OldPrefetcher(window);
    this.reservations =
        new OldReservations<>(store, output.isShared(), prepared -> hold(prepared, crowded()));
    time.sequenced(window.latestMillis());
  }

  /** Takes the next transaction. Its outcome comes at a later {@link #flush}, or sooner. */
  public void submit(OldPrepared<T> prepared) {
    submitAll(List.of(prepared));
  }

  /** Like a {@link #submit} of each in turn, but cheaper. */
  public void submitAll(List<OldPrepared<T>> all) {
    if (closed) {
      all.forEach(prepared -> output.outcome(prepared.token(), notLeading()));
      return;
    }
    readClock(all);
    OldRangeCheck ranges = new OldRangeCheck(window, all);
    for (List<OldPrepared<T>> group : Lists.partition(all, OldPrefetcher.TRANSACTIONS)) {
      prefetcher.prefetch(group);
      for (OldPrepared<T> prepared : group) {
        if (!prepared.ranges.isEmpty()) {
          ranges.catchUp(batch.lastSeqno());
        }
        sequence(prepared, ranges);
      }
    }
  }

  /** Takes back a rerun that this sequencer sent. Once closed, it has refused the calls already. */
  public void resume(OldRerun<T> rerun) {
    if (!away.remove(rerun)) {
      return; // It was given up on.
    }
    reservations.release(rerun);
    List<OldPrepared<T>> runs = rerun.runs();
    if (runs.isEmpty()) {
      rerun.calls().forEach(call -> output.outcome(call.token, notLeading()));
      return;
    }
    readClock(runs);
    // The runs have seen each other's writes, so those count only if they turn out otherwise.
    OldRangeCheck ranges = new OldRangeCheck(window, runs);
    ranges.catchUp(batch.lastSeqno());
    boolean allGotThrough = true;
    for (int i = 0; i < runs.size(); i++) {
      OldPrepared<T> run = runs.get(i);
      OldWaitQueue<T> line = Objects.requireNonNull(run.attempt.line);
      int defeats = run.attempt.defeats;
      run.attempt.defeats += allGotThrough ? 1 : 0; // In case it loses now.
      Fate fate = sequence(run, ranges);
      if (fate != Fate.LOST) {
        run.attempt.defeats = defeats;
      }
      line.note(fate != Fate.LOST);
      allGotThrough &= fate != Fate.LOST;
      if (ranges.isNeeded() && !rerun.wentAsForecast(i, fate == Fate.WROTE)) {
        ranges.spoilWritesOf(run);
      }
    }
    for (OldAttempt<T> call : rerun.calls().subList(runs.size(), rerun.calls().size())) {
      Objects.requireNonNull(call.line).note(false);
      reservations.notRun(call);
    }
    submitWoken();
  }

  /**
   * Seals the open batch, delivers outcomes and sends reruns. Call it after each round of submits,
   * before anything else changes the store, and every few milliseconds unless {@link #isIdle}.
   */
  public void flush(long nowNanos) {
    reservations.lapse(nowNanos);
    giveUpOnOverdueReruns();
    submitWoken();
    wokenKeys = 0;
    seal();
    refusals.release(store.committed().seqno(), output::outcome);
    for (OldRerun<T> rerun : reservations.send(nowNanos)) {
      away.add(rerun);
      output.rerun(rerun);
    }
  }

  /** Whether the last flush left work that need not wait, so that another should follow at once. */
  public boolean hasWork() {
    return reservations.hasWoken();
  }

  /** Whether a flush has nothing to do, now or later. */
  public boolean isIdle() {
    return heldTokens.isEmpty() && refusals.isEmpty() && reservations.isEmpty() && away.isEmpty();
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
    away.forEach(rerun -> heldTokens.addAll(rerun.tokens()));
    away.clear();
    refusals.clear(heldTokens::add);
    heldTokens.forEach(token -> output.outcome(token, notLeading()));
    heldTokens.clear();
    heldOutcomes.clear();
  }

  /** All its calls may be sent again. The one that is to blame then overruns in a first run. */
  private void giveUpOnOverdueReruns() {
    for (Iterator<OldRerun<T>> each = away.iterator(); each.hasNext(); ) {
      OldRerun<T> rerun = each.next();
      if (rerun.isOverdue()) {
        each.remove();
        rerun.calls().forEach(call -> output.outcome(call.token, notReturned()));
      }
    }
  }

  /** Once for all the runs, from the clock that their preparer was given. */
  private void readClock(List<OldPrepared<T>> runs) {
    if (!runs.isEmpty()) {
      time.read(runs.getFirst().attempt.preparer.wallMillis());
    }
  }

  private void submitWoken() {
    if (reservations.hasWoken()) {
      List<OldPrepared<T>> woken = new ArrayList<>();
      while (wokenKeys < WOKEN_KEYS && reservations.hasWoken()) {
        woken.add(reservations.nextWoken());
        wokenKeys += 1 + woken.getLast().keys();
      }
      submitAll(woken);
    }
  }

  @CanIgnoreReturnValue
  private Fate sequence(OldPrepared<T> prepared, OldRangeCheck ranges) {
    if (batch.isEmpty() && prepared.ending instanceof Ending.Ran && store.isFull()) {
      hold(prepared, windowFull());
      return Fate.OTHER;
    }
    if (!canValidate(prepared)) {
      lose(prepared, null);
      return Fate.LOST;
    }
    Outcome duplicate = duplicateOf(prepared);
    if (duplicate != null) {
      hold(prepared, duplicate);
      return Fate.OTHER;
    }
    StoredKey stale = staleRead(prepared, ranges);
    if (stale != null) {
      lose(prepared, stale);
      return Fate.LOST;
    }
    if (time.millis() >= prepared.expiryMillis) {
      prepared.attempt.moveOnTo(time.millis());
      lose(prepared, null);
      return Fate.LOST;
    }
    if (batch.isEmpty()) {
      dateNextBatch();
    }
    if (batch.dateMillis() < prepared.earliestMillis) {
      prepared.attempt.isAheadOfDates = true;
      lose(prepared, null);
      return Fate.LOST;
    }
    if (reservations.parkIfBlocked(prepared)) {
      prepared.rangesSeqno = batch.lastSeqno();
      return Fate.OTHER;
    }
    Fate fate = conclude(prepared);
    if (batch.isFull()) {
      seal();
    }
    return fate;
  }

  private void dateNextBatch() {
    long latest = store.latestDateMillis();
    if (latest > 0 || output.keepsDatesInOrder()) {
      long date = Math.max(latest, output.dateAfter(latest, time.wallMillis()));
      batch.setDate(Math.max(1, date), true); // Zero stands for none.
    } else {
      batch.setDate(time.wallMillis(), false);
    }
  }

  /**
   * Whether the run's snapshot still stands, its settings do too, and the window has every write
   * that followed it.
   */
  private boolean canValidate(OldPrepared<T> prepared) {
    boolean needsWindow =
        prepared.ending instanceof Ending.Ran
            || !(prepared.accesses.isEmpty() && prepared.ranges.isEmpty());
    return !prepared.lineage.undid(prepared.rangesSeqno)
        && (!(prepared.ending instanceof Ending.Ran) || prepared.seqno >= window.settingsSince())
        && (!needsWindow || prepared.seqno >= window.view().floor());
  }

  /** The answer if another attempt at this request was sequenced while this one ran. */
  private @Nullable Outcome duplicateOf(OldPrepared<T> prepared) {
    OldRequestRecord record =
        switch (prepared.ending) {
          case Ending.Ran ran -> ran.record();
          case Ending.Failed failed -> failed.record();
          case Ending.Answered _ -> null;
        };
    return record == null ? null : record.answerAbove(window, prepared.seqno, prepared.accesses);
  }

  /** Brings each access's prior up to date, and returns a key whose read no longer holds. */
  private @Nullable StoredKey staleRead(OldPrepared<T> prepared, OldRangeCheck ranges) {
    List<OldKeyAccess> accesses = prepared.accesses;
    for (int i = 0; i < accesses.size(); i++) {
      OldKeyAccess access = accesses.get(i);
      Versioned newer = window.findAbove(access.key, prepared.seqno);
      access.prior = newer == null ? access.fetched : WindowView.valueOf(newer);
      access.isPriorKnown = newer != null || access.isFetched;
      if (!access.isCurrent(newer != null)) {
        return access.key;
      }
    }
    byte[] inRange = prepared.ranges.isEmpty() ? null : ranges.written(prepared);
    return inRange == null ? null : new StoredKey(inRange);
  }

  private Fate conclude(OldPrepared<T> prepared) {
    switch (prepared.ending) {
      case Ending.Answered answered -> hold(prepared, answered.outcome());
      case Ending.Failed failed -> hold(prepared, new Outcome.Refused(failed.error()));
      case Ending.Ran ran -> {
        try {
          resolveWrites(prepared.accesses);
        } catch (Decline decline) {
          hold(prepared, issue(List.of(), ran, OldShortfalls.explain(decline, prepared.accesses)));
          return Fate.OTHER;
        } catch (TidemarkException notACounter) {
          hold(prepared, new Outcome.Refused(notACounter));
          return Fate.OTHER;
        }
        hold(prepared, issue(prepared.accesses, ran, ran.result()));
        return Fate.WROTE;
      }
    }
    return Fate.OTHER;
  }

  /**
   * An overflow is the reason only if there is no other. Otherwise a caller could add a huge amount
   * that nothing covers to a counter that it may not read, and learn its value from the reason.
   */
  private static void resolveWrites(List<OldKeyAccess> accesses) {
    Decline overflow = null;
    for (int i = 0; i < accesses.size(); i++) {
      OldKeyAccess access = accesses.get(i);
      try {
        access.resolve(access.prior == null ? null : access.prior.value());
      } catch (Decline decline) {
        if (!decline.equals(Bound.OVERFLOW)) {
          throw decline;
        }
        overflow = decline;
      }
    }
    if (overflow != null) {
      throw overflow;
    }
  }

  private Outcome issue(List<OldKeyAccess> writes, Ending.Ran ran, Result result) {
    TxId id = batch.add(writes, ran.record(), result);
    long millis = ran.record().envelope().millis();
    time.sequenced(millis);
    window.noteTime(millis);
    return new Outcome.Applied(id, result, false);
  }

  private void lose(OldPrepared<T> prepared, @Nullable StoredKey stale) {
    lostRaces++;
    if (stale != null && isConflict(prepared, stale)) {
      prepared.attempt.noteLoss(stale);
      hold(prepared, new Outcome.Refused(OldClientTransactions.conflict(stale.bytes())));
    } else if (prepared.attempt.request.operation() instanceof Operation.Shipped) {
      hold(prepared, OldPreparer.RUN_IT_HERE);
    } else if (prepared.attempt.deniedLongHold && prepared.runNanos > OldRerunLimits.LAPSE_NANOS) {
      hold(prepared, tooSlow());
    } else {
      reservations.lost(prepared, stale);
    }
  }

  /**
   * Whether the run is a client transaction, and the key is surely not as the client read it. A run
   * that failed on a prediction, or whose range only saw a delete, must run again to find out.
   */
  private boolean isConflict(OldPrepared<T> prepared, StoredKey stale) {
    if (!prepared.isClientTransaction() || !(prepared.ending instanceof Ending.Ran)) {
      return false;
    }
    Versioned newer = window.findAbove(stale, prepared.seqno);
    return (newer != null && WindowView.valueOf(newer) != null)
        || prepared.accesses.stream().anyMatch(each -> each.isRead() && each.key.equals(stale));
  }

  private void hold(OldPrepared<T> prepared, Outcome outcome) {
    if (OldWaitingRefusals.isFinal(outcome) && output.commitsByItself()) {
      refusals.add(prepared.token(), outcome, batch.lastSeqno());
      return;
    }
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
        TidemarkException.overloaded("too many transactions are waiting for busy keys", FULL_WAIT));
  }

  private static Outcome tooSlow() {
    return new Outcome.Refused(
        new TidemarkException(
            ErrorCode.OVERLOADED,
            "the transaction runs too long to have busy keys held for it now; try again later,"
                + " make it smaller, or make it a query if it only reads",
            Duration.ofSeconds(5),
            null));
  }

  private static Outcome notReturned() {
    return new Outcome.Refused(
        TidemarkException.unavailable(
            "the call lost a race, and it or one that ran again with it has not returned"));
  }

  private static Outcome notLeading() {
    return new Outcome.Refused(TidemarkException.unavailable("this node no longer leads"));
  }
}
