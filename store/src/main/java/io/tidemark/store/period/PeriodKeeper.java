package io.tidemark.store.period;

import com.google.common.collect.Comparators;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.RememberedKeys;
import io.tidemark.store.txn.Operation;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a period is sealed, and what leaves with it. The leader asks it now and then, from
 * one thread, and submits what it returns.
 *
 * <p>It ages things by the earlier of two times: the present one, and that of the last seal. So
 * even if most clocks jump ahead together, nothing goes early unless they stay there for a period.
 */
public final class PeriodKeeper {
  private static final Duration LONGEST_PERIOD = Duration.ofHours(1);

  /** What is kept exceeds the request retention by up to two periods. */
  private static final int PERIODS_IN_RETENTION = 12;

  /** More than the one that is sealed, so that a disk which is short gains room. */
  private static final int RETIRED_WHEN_SHORT = 2;

  private static final int MOST_RETIRED = 100;

  private final long requestMillis;
  private final long recordMillis;
  private final long periodMillis;

  /** Stands for the opening of the first period, which no transaction marks. */
  private long firstAskedMillis;

  /**
   * What the leader knows besides its state.
   *
   * @param nowMillis a time that a majority's wall clocks support
   * @param archivedSeqno the archive is known to hold the log up to here; zero if there is none
   * @param isDiskShort whether to retire periods before their retention has passed
   */
  public record Facts(long nowMillis, long archivedSeqno, boolean isDiskShort) {}

  /** A period stays for the request retention in any case, since resends need its results. */
  public PeriodKeeper(Duration requestRetention, Duration recordRetention) {
    Duration period =
        Comparators.min(LONGEST_PERIOD, requestRetention.dividedBy(PERIODS_IN_RETENTION));
    this.requestMillis = requestRetention.toMillis();
    this.recordMillis = Math.max(requestMillis, recordRetention.toMillis());
    this.periodMillis = period.toMillis();
  }

  /** The transaction that seals the open period, or null if that is not due. */
  public @Nullable Operation seal(Snapshot committed, Facts facts) {
    Row row = committed.row(Horizon.TABLE, Horizon.KEY);
    Horizon horizon = Horizon.decode(row == null ? null : row.value());
    firstAskedMillis = firstAskedMillis == 0 ? facts.nowMillis : firstAskedMillis;
    long openedMillis = row == null ? firstAskedMillis : horizon.openedMs();
    if (Math.abs(facts.nowMillis - openedMillis) < periodMillis) {
      return null;
    }
    TxId last = committed.version();
    if (row != null && isQuietSince(row.version(), committed, horizon)) {
      return null; // Nothing was written since the last seal, so nothing needs room.
    }
    long millis = Math.min(facts.nowMillis, openedMillis);
    Period retired = lastToRetire(committed, horizon, millis, facts);
    // A generation's start is taken as late as any of these times, and its age as low.
    long latestMillis = Math.max(facts.nowMillis, openedMillis);
    long generationMillis =
        row == null ? latestMillis : Math.min(horizon.generationOpenedMs(), latestMillis);
    boolean turnsOver = millis - generationMillis >= requestMillis;
    // The ledger's time does not jump with the clocks, and forgetting cannot be undone.
    long dateMillis = LedgerTime.latestMillis(committed);
    long surelyPassed = dateMillis == 0 ? millis : Math.min(millis, dateMillis);
    var next =
        new Horizon(
            horizon.period() + 1,
            facts.nowMillis,
            Math.max(horizon.forgottenBeforeMs(), surelyPassed - requestMillis),
            retired == null ? horizon.retiredPeriods() : retired.number() + 1,
            retired == null ? horizon.retiredThrough() : retired.last(),
            retired == null ? horizon.retiredSealedMs() : retired.sealedMs(),
            horizon.generation() + (turnsOver ? 1 : 0),
            turnsOver ? latestMillis : generationMillis,
            Forgetting.asked(committed));
    var sealed = new Period(horizon.period(), last, Math.max(facts.nowMillis, dateMillis));
    return new Operation.Inline(tx -> write(tx, horizon, next, sealed));
  }

  /** How far the next seal would retire the record, if the archive had it all. */
  public long dueThrough(Snapshot committed, long nowMillis, boolean isDiskShort) {
    Horizon horizon = Horizon.decode(committed.get(Horizon.TABLE, Horizon.KEY));
    var facts = new Facts(nowMillis, Long.MAX_VALUE, isDiskShort);
    Period last = lastToRetire(committed, horizon, Math.min(nowMillis, horizon.openedMs()), facts);
    return (last == null ? horizon.retiredThrough() : last.last()).seqno();
  }

  /** The last period's summary does not count, or each seal would cause another. */
  private static boolean isQuietSince(TxId sealed, Snapshot state, Horizon horizon) {
    Row summary = state.row(Summary.TABLE, Period.key(horizon.period() - 1));
    return state.version().seqno() == sealed.seqno() + (summary == null ? 0 : 1);
  }

  private @Nullable Period lastToRetire(Snapshot state, Horizon horizon, long millis, Facts facts) {
    var kept = new KeyRange(Period.key(horizon.retiredPeriods()), null);
    Period last = null;
    for (Row row : state.scan(Period.TABLE, kept, MOST_RETIRED)) {
      Period period = Json.read(row.value(), Period.class);
      if (state.get(Summary.TABLE, row.key()) == null) {
        break;
      }
      boolean hurried =
          facts.isDiskShort && period.number() < horizon.retiredPeriods() + RETIRED_WHEN_SHORT;
      if (period.last().seqno() <= facts.archivedSeqno
          && millis - period.sealedMs() >= (hurried ? requestMillis : recordMillis)) {
        last = period;
      }
    }
    return last;
  }

  /**
   * Does nothing if another seal came first, such as an earlier leader's, or if an admin has had
   * second thoughts.
   */
  private static void write(Transaction tx, Horizon before, Horizon next, Period sealed) {
    if (Horizon.decode(tx.get(Horizon.TABLE, Horizon.KEY)).equals(before)
        && Forgetting.asked(tx).equals(next.forgotten())) {
      tx.put(Period.TABLE, Period.key(sealed.number()), Json.write(sealed));
      tx.put(Horizon.TABLE, Horizon.KEY, Json.write(next));
      if (next.generation() != before.generation()) {
        tx.put(RememberedKeys.GENERATION, RememberedKeys.KEY, Bytes.ofLong(next.generation()));
      }
    }
  }
}
