package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.consensus.message.Message;
import io.tidemark.log.TermHistory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The nodes of one {@code recover} get their orders in turn, and begin one epoch between them. */
class OneEpochTest {
  private final Scenario s = new Scenario(3);
  private final Machine survivor = s.leader();
  private final List<Machine> all = s.cluster.machines();
  private final Machine late = s.allBut(survivor).getLast();

  static IntStream delaysMillis() {
    return IntStream.rangeClosed(0, 40).map(step -> step * 50);
  }

  @ParameterizedTest
  @MethodSource("delaysMillis")
  void aNodeThatGetsItsOrderLateJoinsTheEpochOfTheOthers(int delayMillis) {
    s.commit(survivor);
    loseAllDisksButOne();
    s.cluster.setTap(
        (_, to, message) ->
            !to.equals(late)
                || !(message instanceof Message.Append || message instanceof Message.Heartbeat));

    s.allBut(late).forEach(machine -> s.recover(machine, all));
    s.run(ofMillis(delayMillis));
    s.recover(late, all);
    s.run(ofSeconds(1));
    s.cluster.setTap((_, _, _) -> true);
    s.run(ofSeconds(5));
    s.commit(s.leader());

    assertThat(breaks()).isEqualTo(1);
  }

  @Test
  void aRepeatedCommandBeginsNoFurtherEpoch() {
    s.commit(survivor);
    loseAllDisksButOne();
    s.cluster.setTap(
        (_, to, message) ->
            !to.equals(late)
                || !(message instanceof Message.Append || message instanceof Message.Heartbeat));

    for (int run = 0; run < 3; run++) {
      all.forEach(machine -> s.recover(machine, all));
      s.run(ofSeconds(3));
    }
    s.cluster.setTap((_, _, _) -> true);
    s.run(ofSeconds(5));
    s.commit(s.leader());

    assertThat(breaks()).isEqualTo(1);
  }

  /** The survivor has run all along, and still names the term of the first recovery. */
  @Test
  void aRecoveryWithOtherStartsPassesTheTermsOfOneThatItsSurvivorOnlyBegan() {
    s.commit(survivor);
    loseAllDisksButOne();
    s.allBut(survivor).forEach(machine -> s.recover(machine, all));
    s.cluster.setTap(
        (from, to, message) ->
            !(from.equals(survivor) || to.equals(survivor))
                || message instanceof Message.Hello
                || message instanceof Message.Report
                || message instanceof Message.CopyRequest
                || message instanceof Message.CopyReply);
    s.recover(survivor, all);
    s.run(ofMillis(100));
    s.await("both copies", () -> s.allBut(survivor).stream().allMatch(m -> m.witness() != null));
    s.isolate(survivor);
    s.allowForks();
    TxId unseen = s.commit(s.leaderAmong(s.allBut(survivor)));
    s.run(ofSeconds(30));
    s.allBut(survivor).forEach(Machine::powerOff);
    s.allBut(survivor).forEach(Machine::wipe);
    s.cluster.setTap((_, _, _) -> true);
    s.cluster.heal(all);
    s.run(ofSeconds(3));

    new Recoverer(s.cluster).recover();

    assertThat(s.commit(s.leader()).term()).isGreaterThan(unseen.term() + 1000);
  }

  private void loseAllDisksButOne() {
    all.forEach(Machine::powerOff);
    s.allBut(survivor).forEach(Machine::wipe);
    s.cluster.heal(all);
    s.run(ofSeconds(5));
  }

  private int breaks() {
    int count = 0;
    for (TermHistory terms = s.leader().running().replicaStatus().terms();
        terms.breakTerm() > 0;
        terms =
            terms.truncateAfter(terms.firstSeqnoAfter(terms.breakTerm() - 1).orElseThrow() - 1)) {
      count++;
    }
    return count;
  }
}
