package io.tidemark.store.txn.sequence;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.VersionSlice;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.NotInMemory;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.contention.Reservations;
import io.tidemark.store.txn.execute.Attempt;
import io.tidemark.store.txn.execute.ClientTransactions;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Prepared.Ending;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.execute.RerunLimits;
import io.tidemark.store.txn.execute.WaitQueue;
import io.tidemark.store.txn.flat.FailedAdds;
import io.tidemark.store.txn.flat.FlatKey;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.txn.flat.KeyAccess;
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
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Puts prepared transactions in order, for one term. It belongs to the store's writer thread, runs
 * no user code and never waits.
 *
 * <p>A transaction gets its ID only if every key and range that it read is, at that moment, as it
 * read it. The window holds every write since the transaction's snapshot, or the transaction runs
 * again, so that check needs nothing else. Each submitted attempt gets exactly one outcome.
 *
 * <p>Every run is validated as a {@link FlatRun}, where its bytes lie, and is copied from there
 * into the window and the log.
 *
 * @param <T> the caller's token for an attempt
 */
public final class Sequencer<T> {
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

    /** Have an executor call {@link Rerun#run}, and then pass it to {@link Sequencer#resume}. */
    void rerun(Rerun<T> rerun);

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

    /** False only in tests, to make the undated entries that release 0.2.0 has left in logs. */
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

    /** Why no row may be given this date, or null if it is good enough. */
    default @Nullable TidemarkException objectionTo(long dateMillis, long wallMillis) {
      return null;
    }

    /** Why a run that holds may not take effect, or null. */
    default @Nullable TidemarkException objectionTo(FlatRun run) {
      return null;
    }

    /**
     * A counter at the store's head, for a run that did not fetch it. Only a rehearsal, whose store
     * has no rows, answers otherwise.
     *
     * @throws NotInMemory if that would have to wait for the disk
     */
    default @Nullable Versioned counterIn(Store store, StoredKey key) {
      try (Snapshot head = store.snapshot()) {
        return head.inMemory().read(key);
      }
    }
  }

  private final Store store;
  private final long term;
  private final Window window;
  private final Output<T> output;
  private final OpenBatch batch;
  private final Contenders<T> contenders;
  private final Reservations<T> reservations;
  private final RangeCheck noRanges;
  private final HeldOutcomes<T> held = new HeldOutcomes<>();
  private final WaitingRefusals<T> refusals = new WaitingRefusals<>();

  /** The reruns whose calls are still owed an outcome, oldest first. */
  private final SequencedSet<Rerun<T>> away = new LinkedHashSet<>();

  private final SequencerTime time = new SequencerTime();
  private final VersionSlice requestRow = new VersionSlice();

  private final Function<StoredKey, @Nullable Versioned> counters;

  /** To the open batch's date. */
  private @Nullable TidemarkException objection;

  private int wokenKeys;
  private long lostRaces;
  private boolean closed;

  public Sequencer(Store store, long term, Output<T> output) {
    this.store = store;
    this.term = term;
    this.window = store.window();
    this.output = output;
    this.counters = key -> output.counterIn(store, key);
    this.batch = new OpenBatch(store, term);
    this.contenders = new Contenders<>(window);
    this.noRanges = new RangeCheck(window, List.of());
    this.reservations =
        new Reservations<>(store, output.isShared(), prepared -> hold(prepared, crowded()));
    time.sequenced(window.latestMillis());
  }

  /** Takes the next transaction. Its outcome comes at a later {@link #flush}, or sooner. */
  public void submit(Prepared<T> prepared) {
    if (closed || !prepared.ranges.isEmpty()) {
      submitAll(List.of(prepared));
      return;
    }
    // Its own thread has just read its keys, so nothing needs prefetching.
    time.read(prepared.attempt.preparer.wallMillis());
    Contender<T> contender = contenders.next();
    contender.open(prepared);
    sequence(contender, noRanges);
  }

  /** Like a {@link #submit} of each in turn, but cheaper. */
  public void submitAll(List<Prepared<T>> all) {
    if (closed) {
      all.forEach(prepared -> output.outcome(prepared.token(), notLeading()));
      return;
    }
    readClock(all);
    RangeCheck ranges = new RangeCheck(window, all);
    Consumer<Contender<T>> turn =
        contender -> {
          if (!contender.prepared().ranges.isEmpty()) {
            ranges.catchUp(batch.lastSeqno());
          }
          sequence(contender, ranges);
        };
    for (int i = 0; i < all.size(); i++) {
      contenders.next().open(all.get(i));
      contenders.keep();
      if (contenders.isFull()) {
        contenders.drain(turn);
      }
    }
    contenders.drain(turn);
  }

  /**
   * Takes another node's writes.
   *
   * @param preparer this node's, which makes a run again that does not stand
   * @return how many keys it looked at, which is what its time depends on
   */
  @CanIgnoreReturnValue
  public int submitAll(ProposedWrites<T> writes, Preparer preparer) {
    if (closed) {
      for (int index = 0; index < writes.count(); index++) {
        writes.sender().returned(index, ProposedWrites.Setback.NOT_TAKEN);
      }
      return 0;
    }
    time.read(preparer.wallMillis());
    var proposal = new ProposalReader<>(writes, preparer, window.view());
    Consumer<Contender<T>> turn = contender -> sequence(contender, noRanges);
    while (proposal.hasNext()) {
      if (proposal.next(contenders.next())) {
        contenders.keep();
      }
      if (contenders.isFull()) {
        contenders.drain(turn);
      }
    }
    contenders.drain(turn);
    return proposal.keys();
  }

  /** Takes back a rerun that this sequencer sent. Once closed, it has refused the calls already. */
  public void resume(Rerun<T> rerun) {
    if (!away.remove(rerun)) {
      return; // It was given up on.
    }
    reservations.release(rerun);
    List<Prepared<T>> runs = rerun.runs();
    if (runs.isEmpty()) {
      rerun.calls().forEach(call -> output.outcome(call.token, notLeading()));
      return;
    }
    readClock(runs);
    // The runs have seen each other's writes, so those count only if they turn out otherwise.
    RangeCheck ranges = new RangeCheck(window, runs);
    ranges.catchUp(batch.lastSeqno());
    boolean allGotThrough = true;
    boolean aPredictionFailed = false;
    for (int i = 0; i < runs.size(); i++) {
      Prepared<T> run = runs.get(i);
      WaitQueue<T> line = Objects.requireNonNull(run.attempt.line);
      int defeats = run.attempt.defeats;
      run.attempt.defeats += allGotThrough ? 1 : 0; // In case it loses now.
      Contender<T> contender = contenders.next();
      contender.open(run);
      // A predicted write is checked by its value alone, and a client's conflict rests on a
      // version.
      boolean mayLackCause =
          aPredictionFailed && run.isClientTransaction() && run.ending instanceof Ending.Failed;
      Fate fate = mayLackCause ? lose(contender, null) : sequence(contender, ranges);
      aPredictionFailed |=
          fate != Fate.WROTE && contender.run.isTransaction() && rerun.wasForecastToWrite(i);
      if (fate != Fate.LOST) {
        run.attempt.defeats = defeats;
      }
      line.note(fate != Fate.LOST);
      allGotThrough &= fate != Fate.LOST;
      if (ranges.isNeeded() && !wentAsForecast(contender.run, fate, rerun.wasForecastToWrite(i))) {
        ranges.spoilWritesOf(contender.run);
      }
    }
    for (Attempt<T> call : rerun.calls().subList(runs.size(), rerun.calls().size())) {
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
    contenders.clear();
    seal();
    refusals.release(store.committed().seqno(), output::outcome);
    for (Rerun<T> rerun : reservations.send(nowNanos)) {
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
    return held.isEmpty() && refusals.isEmpty() && reservations.isEmpty() && away.isEmpty();
  }

  /** Whether the next flush needs the present time. Otherwise that of the last one will do. */
  public boolean hasReservations() {
    return !reservations.isEmpty();
  }

  /** How often a run turned out to be stale, conflicts included. */
  public long lostRaces() {
    return lostRaces;
  }

  /** How many transactions wait for keys that others have changed or reserved. */
  public int waitingForKeys() {
    return reservations.waiting();
  }

  /** Ends the term: drops the open batch, and refuses all that waits or is submitted later. */
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    batch.discard();
    contenders.clear();
    List<T> owed = new ArrayList<>();
    held.abandon(owed::add);
    reservations.clear().forEach(attempt -> owed.add(attempt.token));
    away.forEach(rerun -> owed.addAll(rerun.tokens()));
    away.clear();
    refusals.clear(owed::add);
    owed.forEach(token -> output.outcome(token, notLeading()));
  }

  /** Whether a run, now sequenced, left the values that those after it in its rerun saw. */
  private static boolean wentAsForecast(FlatRun run, Fate fate, boolean wasToWrite) {
    return fate == Fate.WROTE ? wasToWrite && run.addedToWhatWasSeen() : !wasToWrite;
  }

  /** All its calls may be sent again. The one that is to blame then overruns in a first run. */
  private void giveUpOnOverdueReruns() {
    if (away.isEmpty()) {
      return;
    }
    for (Iterator<Rerun<T>> each = away.iterator(); each.hasNext(); ) {
      Rerun<T> rerun = each.next();
      if (rerun.isOverdue()) {
        each.remove();
        rerun.calls().forEach(call -> output.outcome(call.token, notReturned()));
      }
    }
  }

  /** Once for all the runs, from the clock that their preparer was given. */
  private void readClock(List<Prepared<T>> runs) {
    if (!runs.isEmpty()) {
      time.read(runs.getFirst().attempt.preparer.wallMillis());
    }
  }

  private void submitWoken() {
    if (reservations.hasWoken()) {
      List<Prepared<T>> woken = new ArrayList<>();
      while (wokenKeys < WOKEN_KEYS && reservations.hasWoken()) {
        woken.add(reservations.nextWoken());
        wokenKeys += 1 + woken.getLast().keys();
      }
      submitAll(woken);
    }
  }

  @CanIgnoreReturnValue
  private Fate sequence(Contender<T> contender, RangeCheck ranges) {
    FlatRun run = contender.run;
    if (batch.isEmpty() && run.isTransaction() && store.isFull()) {
      hold(contender.prepared(), windowFull());
      return Fate.OTHER;
    }
    if (!canValidate(contender)) {
      return lose(contender, null);
    }
    Outcome duplicate = duplicateOf(contender);
    if (duplicate != null) {
      hold(contender.prepared(), duplicate);
      return Fate.OTHER;
    }
    StoredKey stale = staleRead(contender, ranges);
    if (stale != null) {
      return lose(contender, stale);
    }
    if (!findCounters(run)) {
      return lose(contender, null);
    }
    if (time.millis() >= run.expiryMillis()) {
      contender.prepared().attempt.moveOnTo(time.millis());
      return lose(contender, null);
    }
    if (batch.isEmpty()) {
      dateNextBatch();
    }
    TidemarkException refusal =
        objection != null && run.keys().anyMatch(key -> key.dateOffset() != KeyAccess.UNDATED)
            ? objection
            : output.objectionTo(run);
    if (refusal != null) {
      hold(contender.prepared(), new Outcome.Refused(refusal));
      return Fate.OTHER;
    }
    if (batch.dateMillis() < run.earliestMillis()) {
      contender.prepared().attempt.isAheadOfDates = true;
      return lose(contender, null);
    }
    if (reservations.blocks(run, contender.ticket())) {
      reservations.park(contender.prepared(), run);
      contender.prepared().rangesSeqno = batch.lastSeqno();
      return Fate.OTHER;
    }
    Fate fate = conclude(contender);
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
    objection = output.objectionTo(batch.dateMillis(), time.wallMillis());
  }

  /**
   * Whether the run's snapshot still stands, its settings do too, and the window has every write
   * that followed it.
   */
  private boolean canValidate(Contender<T> contender) {
    FlatRun run = contender.run;
    Prepared<T> prepared = contender.ifPrepared();
    if (prepared != null && prepared.lineage.undid(prepared.rangesSeqno)) {
      return false;
    }
    boolean needsWindow =
        run.isTransaction() || run.keyCount() > 0 || !contender.prepared().ranges.isEmpty();
    return !needsWindow || run.seqno() >= Math.max(window.settingsSince(), window.view().floor());
  }

  /** The answer if another attempt at this request was sequenced while this one ran. */
  private @Nullable Outcome duplicateOf(Contender<T> contender) {
    FlatRun run = contender.run;
    if (run.requestKey().isAbsent()
        || !window.findAbove(run.requestKey(), run.requestKey().hash(), run.seqno(), requestRow)) {
      return null;
    }
    requestRow.setAbsent();
    Outcome answer =
        Objects.requireNonNull(contender.prepared().ending.record())
            .answerAbove(window, run.seqno(), run.keys().anyMatch(FlatKey::isWrite));
    if (answer == null) {
      run.dropRequestId();
    }
    return answer;
  }

  /** Brings each key's prior up to date, and returns a key whose read no longer holds. */
  private @Nullable StoredKey staleRead(Contender<T> contender, RangeCheck ranges) {
    FlatKey stale = contender.run.findStaleRead(window);
    if (stale != null) {
      return stale.toStoredKey();
    }
    Prepared<T> own = contender.ifPrepared();
    byte[] inRange = own == null || own.ranges.isEmpty() ? null : ranges.written(own);
    return inRange == null ? null : new StoredKey(inRange);
  }

  /** Returns false if only the disk has a counter that the run left to the sequencer. */
  private boolean findCounters(FlatRun run) {
    try {
      run.readMissingCounters(counters);
      return true;
    } catch (NotInMemory | TidemarkException _) {
      return false;
    }
  }

  private Fate conclude(Contender<T> contender) {
    FlatRun run = contender.run;
    if (!run.isTransaction() || !run.resolveAdds()) {
      hold(contender.prepared(), outcomeWithoutWrites(contender));
      return Fate.OTHER;
    }
    long seqno = batch.add(run);
    noteTime(run);
    Prepared<T> prepared = contender.ifPrepared();
    if (prepared == null) {
      held.pass(contender.sender(), contender.index(), seqno);
    } else {
      hold(prepared, applied(seqno, Objects.requireNonNull(prepared.result())));
    }
    return Fate.WROTE;
  }

  private Outcome outcomeWithoutWrites(Contender<T> contender) {
    return switch (contender.prepared().ending) {
      case Ending.Answered answered -> answered.outcome();
      case Ending.Failed failed -> new Outcome.Refused(failed.error());
      case Ending.Ran _ -> decline(contender.run);
    };
  }

  private Outcome decline(FlatRun run) {
    Result.Declined result;
    try {
      result = FailedAdds.explain(run);
    } catch (TidemarkException notACounter) {
      return new Outcome.Refused(notACounter);
    }
    long seqno = batch.addDeclined(run, result);
    noteTime(run);
    return applied(seqno, result);
  }

  private void noteTime(FlatRun sequenced) {
    time.sequenced(sequenced.envelope().millis);
    window.noteTime(sequenced.envelope().millis);
  }

  private Outcome applied(long seqno, Result result) {
    return new Outcome.Applied(new TxId(term, seqno), result, false);
  }

  private Fate lose(Contender<T> contender, @Nullable StoredKey stale) {
    Prepared<T> prepared = contender.prepared();
    lostRaces++;
    if (stale != null && isConflict(prepared, contender.run, stale)) {
      prepared.attempt.noteLoss(stale);
      hold(prepared, new Outcome.Refused(ClientTransactions.conflict(stale.bytes())));
    } else if (prepared.attempt.request.operation() instanceof Operation.Shipped) {
      hold(prepared, Preparer.RUN_IT_HERE);
    } else if (prepared.attempt.deniedLongHold && prepared.runNanos > RerunLimits.LAPSE_NANOS) {
      hold(prepared, tooSlow());
    } else if (prepared.attempt.keepsLosing()) {
      hold(prepared, alwaysOvertaken());
    } else {
      reservations.lost(prepared, contender.run, stale);
    }
    return Fate.LOST;
  }

  /**
   * Whether the run is a client transaction, and the key is surely not as the client read it. A run
   * that failed on a prediction, or whose range only saw a delete, must run again to find out.
   */
  private boolean isConflict(Prepared<T> prepared, FlatRun run, StoredKey stale) {
    if (!prepared.isClientTransaction() || !run.isTransaction()) {
      return false;
    }
    Versioned newer = window.findAbove(stale, run.seqno());
    ByteSlice key = ByteSlice.of(stale.bytes());
    return (newer != null && WindowView.valueOf(newer) != null)
        || run.keys().anyMatch(each -> each.matches(key) && !each.isCurrent());
  }

  private void hold(Prepared<T> prepared, Outcome outcome) {
    if (WaitingRefusals.isFinal(outcome) && output.commitsByItself()) {
      refusals.add(prepared.token(), outcome, batch.lastSeqno());
      return;
    }
    held.add(prepared.token(), outcome);
  }

  private void seal() {
    if (!batch.isEmpty()) {
      output.append(batch.seal());
    }
    held.deliver(output);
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

  private static Outcome alwaysOvertaken() {
    return new Outcome.Refused(
        TidemarkException.overloaded(
            "each run of the transaction was overtaken by a deadline that it tests, a setting or a write;"
                + " make it smaller, or make it a query if it only reads",
            Duration.ofSeconds(5)));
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
