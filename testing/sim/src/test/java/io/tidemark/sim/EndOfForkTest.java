package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.consensus.history.Stop;
import io.tidemark.consensus.message.Message;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two nodes of three are resumed from snapshots, and commit. The third has the most advanced log,
 * so a recovery gives up the side of the majority.
 */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4, 5})
class EndOfForkTest {
  private final Scenario s;
  private final List<Machine> all;
  private final Machine holder;
  private final List<Machine> pair;
  private final Head kept;
  private final Head givenUp;

  EndOfForkTest(long seed) {
    s = new Scenario(Profile.reference(3), seed);
    all = s.cluster.machines();
    holder = s.leader();
    pair = s.allBut(holder);
    s.allowForks();
    List<Machine.Image> snapshots = pair.stream().map(Machine::image).toList();
    long takenAt = s.world.now();
    for (int elections = 0; elections < 3; elections++) {
      all.forEach(Machine::kill);
      s.cluster.heal(all);
      s.commit(s.leader());
    }
    kept = s.headOf(holder, s.commit(s.leader()));
    all.forEach(Machine::kill);
    s.run(ofSeconds(1));
    pair.forEach(machine -> machine.goBackTo(snapshots.get(pair.indexOf(machine))));
    // With their wall clocks as old, their term is below the holder's.
    pair.forEach(machine -> machine.setWallClockError(ofNanos(takenAt - s.world.now())));
    s.cluster.heal(pair);
    givenUp = s.commitAndSign(s.leaderAmong(pair));
    holder.start();
    s.run(ofSeconds(2));
  }

  @Test
  void neitherSideAnswersUntilTheRecoveryHasCommittedItsBreak() {
    s.cluster.setTap(
        (_, _, message) -> message instanceof Message.Hello || message instanceof Message.Report);

    s.recover(holder, all, givenUp.id());
    s.run(ofSeconds(3));

    assertThat(s.cluster.nodes()).noneMatch(node -> node.replicaStatus().serving());
    assertThat(holder.running().replicaStatus().status(givenUp.id())).isNull();
  }

  @Test
  void theMajorityThatWasGivenUpElectsNoneOfItsOwn() {
    s.cluster.setTap(
        (from, _, message) -> !(from.equals(holder) && message instanceof Message.VoteRequest));

    s.recover(holder, all, givenUp.id());
    s.run(ofSeconds(5));

    assertThat(s.cluster.leaders()).isEmpty();
  }

  @Test
  void aMemberThatMissedTheRecoveryAnswersNothingUntilItHasCommittedTheBreak() {
    Machine away = pair.getFirst();
    List<Machine> rest = s.allBut(away);
    pair.getLast().toTheDataOnly(Machine::wipe);
    s.cluster.heal(all);
    s.cluster.setTap((from, to, _) -> !from.equals(away) && !to.equals(away));
    s.run(ofSeconds(2));
    rest.forEach(machine -> s.recover(machine, rest, givenUp.id()));
    s.commit(s.leaderAmong(rest));

    s.cluster.setTap((_, to, message) -> !to.equals(away) || message instanceof Message.Hello);
    var _ = s.show(away, s.commitAndSign(s.leaderAmong(rest)), holder);

    for (int step = 0; step < 30; step++) {
      s.run(ofMillis(100));
      assertThat(away.running().replicaStatus().serving()).isFalse();
      assertThat(away.running().replicaStatus().status(givenUp.id())).isNull();
    }
  }

  @Test
  void theMajorityAsksForEmptyFoldersAndASecondRecoveryGoesOnFromTheHolder() {
    pair.forEach(machine -> s.recover(machine, all, givenUp.id()));
    s.recover(holder, all, givenUp.id());
    s.run(ofSeconds(5));
    assertThat(pair).allMatch(machine -> s.stopOf(machine).kind() == Stop.Kind.GIVEN_UP);

    pair.forEach(machine -> machine.toTheDataOnly(Machine::wipe));
    s.cluster.heal(all);
    s.run(ofSeconds(2));
    all.forEach(machine -> s.recover(machine, all));
    Machine leader = s.leader();
    s.commit(leader);

    assertThat(s.verdict(s.show(leader, kept, holder)).isHeld()).isTrue();
    assertThat(s.verdict(s.show(leader, givenUp, holder))).isEqualTo(HeadVerdict.GIVEN_UP);
  }
}
