package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.host.LeadPreference;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An operator's choice of the leader's region, and of nodes to drain. */
class LeadPreferenceTest {
  private final Scenario s = new Scenario(7);

  @Test
  void thePreferredRegionLeadsThoughItIsFarAndAgainAfterAnOutage() {
    List<Machine> west = s.region("west");
    s.commit(s.leader());
    prefer(west, List.of());
    s.run(ofSeconds(25));
    assertThat(s.leader()).isIn(west);
    assertLeaderStays();

    west.forEach(Machine::kill);
    s.commit(s.leaderAmong(s.cluster.allBut(west)));
    west.forEach(Machine::start);
    s.run(ofSeconds(30));
    assertThat(s.leader()).isIn(west);
  }

  @Test
  void theSuccessorOfALeaderThatStopsIsNotTakenForAnOperatorsChoice() {
    Machine preferred = s.leader();
    prefer(List.of(preferred), List.of());
    s.run(ofSeconds(5));
    preferred.running().service().retire();
    var transfer = preferred.running().service().transferLeadership(null);
    s.await("the hand-over", transfer::isDone);
    preferred.kill();
    preferred.start();

    s.run(ofSeconds(30));

    assertThat(s.leader()).isEqualTo(preferred);
  }

  @Test
  void aDrainedLeaderHandsOverThoughAnOperatorHadJustChosenIt() {
    Machine chosen = s.allBut(s.leader()).getLast();
    s.run(ofSeconds(20));
    var transfer = s.leader().running().service().transferLeadership(chosen.name());
    s.await("the transfer", transfer::isDone);

    prefer(List.of(), List.of(chosen));
    s.run(ofSeconds(5));

    assertThat(s.leader()).isNotEqualTo(chosen);
  }

  @Test
  void aStarvedLeaderPassesOverItsDrainedNeighbours() {
    Machine starved = s.leader();
    prefer(List.of(), s.region("east").stream().filter(m -> !m.equals(starved)).toList());

    s.ration(starved);

    assertThat(s.leaderAmong(s.allBut(starved))).isIn(s.region("central"));
  }

  @Test
  void aClusterWhoseNodesAreAllDrainedKeepsItsLeader() {
    s.run(ofSeconds(25));
    prefer(List.of(), s.allBut());

    assertLeaderStays();
  }

  private void assertLeaderStays() {
    long term = s.term();
    s.run(ofSeconds(20));
    s.commit(s.leader());
    assertThat(s.term()).isEqualTo(term);
  }

  private void prefer(List<Machine> preferred, List<Machine> drained) {
    var preference = new LeadPreference(names(preferred), names(drained));
    s.allBut().forEach(machine -> machine.leadPreference = preference);
  }

  private static Set<String> names(List<Machine> machines) {
    return machines.stream().map(Machine::name).collect(toSet());
  }
}
