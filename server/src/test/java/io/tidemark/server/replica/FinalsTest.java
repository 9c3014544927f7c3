package io.tidemark.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.log.TermHistory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

final class FinalsTest {
  private static final TermHistory TERMS = TermHistory.EMPTY.with(1, 1).with(2, 11);

  private final Queue<Runnable> loop = new ArrayDeque<>();
  private final List<TxStatus> told = new ArrayList<>();
  private final Watches watches = new Watches();
  private Standing standing = standing(true, new TxId(1, 5));
  private final Finals finals = new Finals(() -> standing, loop::add);

  FinalsTest() {
    watches.add(finals);
  }

  @Test
  void aRollbackHandsOverOneTaskHoweverManyWait() {
    for (int seqno = 6; seqno <= 60_010; seqno++) {
      finals.await(new TxId(1, seqno), told::add);
    }
    publish(true, new TxId(2, 11));

    assertThat(loop).hasSize(1);
    loop.remove().run();
    assertThat(told.subList(0, 5)).containsOnly(TxStatus.COMMITTED);
    assertThat(Collections.frequency(told, TxStatus.INVALID)).isEqualTo(60_000);
  }

  @Test
  void anIdThatIsFinalAlreadyIsAnsweredAtOnce() {
    finals.await(new TxId(1, 5), told::add);

    assertThat(told).containsExactly(TxStatus.COMMITTED);
  }

  @Test
  void aNodeThatDoesNotServeAnswersWhenItServesAgain() {
    finals.await(new TxId(1, 7), told::add);
    publish(false, new TxId(1, 8));
    loop.forEach(Runnable::run);
    assertThat(told).isEmpty();

    publish(true, new TxId(1, 8));
    loop.forEach(Runnable::run);
    assertThat(told).containsExactly(TxStatus.COMMITTED);
  }

  @Test
  void theLeadersWordAnswersOnlyThoseWhoMayBeAheadOfReads() {
    List<TxStatus> patient = new ArrayList<>();
    finals.await(new TxId(1, 6), patient::add);
    finals.awaitAhead(new TxId(1, 7), told::add);
    finals.awaitAhead(new TxId(1, 8), told::add);
    finals.hear(new TxId(1, 7));
    loop.forEach(Runnable::run);

    assertThat(told).containsExactly(TxStatus.COMMITTED);
    assertThat(patient).isEmpty();
  }

  @Test
  void aLaterLeadersWordSaysNothingOfAnEarlierTerm() {
    finals.awaitAhead(new TxId(1, 12), told::add);
    finals.hear(new TxId(2, 20));
    loop.forEach(Runnable::run);
    assertThat(told).isEmpty();

    publish(true, new TxId(2, 20));
    loop.forEach(Runnable::run);
    assertThat(told).containsExactly(TxStatus.INVALID);
  }

  private void publish(boolean serving, TxId committed) {
    standing = standing(serving, committed);
    watches.answer(standing, 0);
  }

  private static Standing standing(boolean serving, TxId committed) {
    return new Standing(2, "b", false, serving, committed, committed, TERMS, committed, 0);
  }
}
