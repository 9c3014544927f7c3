package io.tidemark.store.period;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeriodKeeperTest {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final long START = 1_800_000_000_000L;
  private static final Table PLAIN = Table.of("plain", Table.Layout.LARGE);

  private long nowMillis = START;

  /** How far the wall clocks have jumped ahead of the ledger's time. */
  private long jumpMillis;

  /** It is never told to commit, or it would seal periods by itself too. */
  private final EmbeddedStore store =
      EmbeddedStore.inMemory(() -> Instant.ofEpochMilli(nowMillis - jumpMillis));

  private final PeriodKeeper keeper = new PeriodKeeper(Duration.ofDays(1), Duration.ofDays(2));
  private long archivedSeqno = Long.MAX_VALUE;
  private boolean isDiskShort;
  private boolean summarises = true;

  @Test
  void requestIdsAndPeriodsGoSoonAfterTheirRetentionsAndNotBefore() {
    busyHours(60);

    assertThat(nowMillis - horizon().forgottenBeforeMs()).isBetween(24 * HOUR, 26 * HOUR);
    assertThat(horizon().period() - horizon().retiredPeriods()).isBetween(48L, 50L);
  }

  @Test
  void nothingIsRetiredThatTheArchiveLacksHoweverShortTheDisk() {
    busyHours(3);
    archivedSeqno = write().seqno();
    isDiskShort = true;
    busyHours(100);

    assertThat(horizon().retiredThrough().seqno()).isBetween(1L, archivedSeqno);
  }

  @Test
  void nothingIsRetiredFromThePeriodOnThatLacksItsSummary() {
    busyHours(4);
    summarises = false;
    busyHours(1);
    summarises = true;
    busyHours(100);

    assertThat(horizon().retiredPeriods()).isEqualTo(3);
  }

  @Test
  void aShortDiskRetiresEarlyButNotWithinTheRequestRetention() {
    busyHours(40);
    assertThat(horizon().retiredThrough()).isEqualTo(TxId.ZERO);
    isDiskShort = true;
    busyHours(30);

    assertThat(horizon().period() - horizon().retiredPeriods()).isBetween(24L, 26L);
  }

  @Test
  void aShortJumpOfEveryClockLetsNothingGo() {
    busyHours(3);
    long trueMillis = nowMillis;
    jumpMillis = 1000 * HOUR;
    nowMillis += jumpMillis;
    busyHours(1);
    assertThat(horizon().lastingMs(Duration.ofDays(1))).isBetween(START, trueMillis);
    nowMillis = trueMillis;
    jumpMillis = 0;
    busyHours(2);

    assertThat(horizon().forgottenBeforeMs()).isLessThan(START);
    assertThat(horizon().retiredThrough()).isEqualTo(TxId.ZERO);
    busyHours(60);
    assertThat(horizon().period() - horizon().retiredPeriods()).isBetween(48L, 50L);
  }

  @Test
  void aLongJumpThatTheLedgersTimeDidNotFollowForgetsNoRequestId() {
    busyHours(3);
    jumpMillis = 1000 * HOUR;
    nowMillis += jumpMillis;
    busyHours(5);

    assertThat(horizon().forgottenBeforeMs()).isLessThan(START);
  }

  @Test
  void aPeriodIsSealedNoEarlierThanItsLastDate() {
    busyHours(3);
    nowMillis -= 1000 * HOUR;
    busyHours(1);

    try (Snapshot head = store.snapshot()) {
      assertThat(Period.read(head, horizon().period() - 1).sealedMs()).isEqualTo(START + 3 * HOUR);
    }
  }

  @Test
  void anIdleStoreSealsNothingAndASealThatLostARaceChangesNothing() {
    busyHours(2);
    nowMillis += 2 * HOUR;
    assertThat(seal()).isNull();

    write();
    Operation late = seal();
    busyHours(1);
    Horizon before = horizon();
    store.execute(Request.of(EmbeddedStore.OWNER, late));
    assertThat(horizon()).isEqualTo(before);
  }

  @Test
  void aRememberedKeyStaysForTheRequestRetentionWheneverItWasWrittenAndThenGoes() {
    for (int hour = 0; hour < 100; hour++) {
      Bytes key = Bytes.ofLong(hour);
      run(tx -> tx.remember(PLAIN, key));
      busyHours(1);
      for (int earlier = 0; earlier <= hour; earlier++) {
        int age = hour + 1 - earlier;
        if (age <= 24 || age > 52) {
          assertThat(remembers(Bytes.ofLong(earlier)))
              .as("after %d hours", age)
              .isEqualTo(age <= 24);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, -1000})
  void aShortJumpOfEveryClockForgetsNoRememberedKeyEarlyOrLate(int hours) {
    busyHours(24);
    run(tx -> tx.remember(PLAIN, Bytes.EMPTY));
    for (int jump = 0; jump < 5; jump++) {
      nowMillis += hours * HOUR;
      busyHours(1);
      nowMillis -= hours * HOUR;
      busyHours(3);
    }
    assertThat(remembers(Bytes.EMPTY)).isTrue();
    busyHours(52);
    assertThat(remembers(Bytes.EMPTY)).isFalse();
  }

  private boolean remembers(Bytes key) {
    var found = new AtomicBoolean();
    run(tx -> found.set(tx.remembers(PLAIN, key)));
    return found.get();
  }

  private void run(Consumer<Transaction> body) {
    store.execute(Request.of(EmbeddedStore.OWNER, new Operation.Inline(body)));
  }

  private void busyHours(int hours) {
    for (int hour = 0; hour < hours; hour++) {
      nowMillis += HOUR;
      write();
      Operation seal = seal();
      if (seal != null) {
        store.execute(Request.of(EmbeddedStore.OWNER, seal));
      }
      if (summarises) {
        summarise();
      }
    }
  }

  /** The periods here have no rows, so any summary will do. */
  private void summarise() {
    Bytes key = Period.key(horizon().period() - 1);
    if (horizon().period() > 0 && store.get(Summary.TABLE, key) == null) {
      run(tx -> tx.put(Summary.TABLE, key, Bytes.EMPTY));
    }
  }

  @CanIgnoreReturnValue
  private TxId write() {
    return store.put(PLAIN, Bytes.utf8("key"), Bytes.EMPTY);
  }

  private Operation seal() {
    try (Snapshot head = store.snapshot()) {
      return keeper.seal(head, new PeriodKeeper.Facts(nowMillis, archivedSeqno, isDiskShort));
    }
  }

  private Horizon horizon() {
    return Horizon.decode(store.get(Horizon.TABLE, Horizon.KEY));
  }
}
