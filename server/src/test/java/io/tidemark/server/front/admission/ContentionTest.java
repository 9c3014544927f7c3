package io.tidemark.server.front.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ContentionTest {
  private long nowNanos;
  private final List<String> turns = new ArrayList<>();
  private final Contention contention =
      new Contention(() -> nowNanos, (table, key) -> turns.add(table + " " + key.asUtf8()));
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final List<String> released = new ArrayList<>();

  private static Operation rewrite(String key) {
    return new Operation.Commit(
        List.of(new Operation.Read("t", Bytes.utf8(key), null)),
        List.of(),
        List.of(new Mutation.Put("t", Bytes.utf8(key), Bytes.EMPTY)));
  }

  private boolean lose(String key) {
    return contention.holdsLoser(
        rewrite(key), () -> released.add("loser"), (task, _) -> timers.add(task));
  }

  private boolean win(String key) {
    return win(key, new Result.Returned(Bytes.EMPTY), false);
  }

  private boolean win(String key, Result result, boolean isDuplicate) {
    var outcome = new Outcome.Applied(new TxId(1, 1), result, isDuplicate);
    return contention.holdsWinner(rewrite(key), outcome, () -> released.add("winner"));
  }

  private void beginStorm() {
    IntStream.range(0, Turnstile.FREE_CONFLICTS).forEach(_ -> assertThat(lose("hot")).isFalse());
    assertThat(win("hot")).isFalse();
    assertThat(lose("hot")).isTrue();
  }

  @Test
  void inAStormRepliesLeaveOneAtATimeAndLosersFirst() {
    beginStorm();
    assertThat(win("hot")).isTrue();
    assertThat(lose("hot")).isTrue();

    for (int turn = 1; !timers.isEmpty(); turn++) {
      timers.remove().run();
      assertThat(released).hasSize(turn);
    }

    assertThat(released).containsExactly("loser", "loser", "winner");
    assertThat(win("hot")).as("once the line is gone").isFalse();
  }

  @Test
  void theKeyIsNotedForEachWinnerThatRanAndIsHeld() {
    beginStorm();
    win("calm");
    win("hot", new Result.Returned(Bytes.EMPTY), true);
    win("hot", Result.CANCELLED, false);
    assertThat(turns).isEmpty();

    win("hot");
    assertThat(turns).containsExactly("t hot");
  }

  @Test
  void otherKeysAreLeftAlone() {
    beginStorm();

    assertThat(lose("calm")).isFalse();
    assertThat(win("calm")).isFalse();
  }

  @Test
  void aWinnerIsNotHeldForEverByLosersThatKeepComing() {
    beginStorm();
    win("hot");

    nowNanos += Duration.ofSeconds(4).toNanos();
    IntStream.range(0, 100).forEach(_ -> lose("hot"));
    timers.remove().run();

    assertThat(released).contains("winner");
  }
}
