package io.tidemark.sim;

import static io.tidemark.consensus.membership.MemberChange.Kind.PROMOTE;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Head;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster begins with one node, whose disk may go back to when it was the only voter. */
class GrownClusterTest {
  private static final List<String> NEWCOMERS = List.of("east-8", "east-9");

  private final Scenario s = new Scenario(1);
  private final Machine first = s.leader();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstNodeOnAnOldDiskDoesNotConfirmItself(boolean diskListsThemAsNonVoters) {
    first.backUp();
    NEWCOMERS.forEach(s::add);
    if (diskListsThemAsNonVoters) {
      first.backUp();
    }
    NEWCOMERS.forEach(name -> assertThat(s.change(PROMOTE, name)).isCompleted());
    s.await("three voters", () -> s.cluster.history().members().voters().size() == 3);
    TxId id = s.commit(s.leader());
    first.powerOff();
    first.restoreBackup();
    s.isolate(first);
    s.cluster.configure(diskListsThemAsNonVoters ? Cluster.Files.STALE : Cluster.Files.CURRENT);

    first.start();
    s.run(ofSeconds(5));

    assertThat(s.limitedBy(first)).contains("roll call from east-8", "east-9");
    s.healAndSettle();
    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  @Test
  void theFirstNodeDoesNotConfirmItselfIfItsConfigurationIsAsOldAsItsDisk() {
    first.backUp();
    growToThreeVoters();
    first.powerOff();
    first.toTheDataOnly(Machine::restoreBackup);

    assertThatItWaitsKnowingOfNoOthers();
  }

  @Test
  void aClientsHeadStopsAnImageOfTheWholeFirstMachine() {
    first.backUp();
    growToThreeVoters();
    Head head = s.commitAndSign(first);
    first.powerOff();
    first.restoreBackup();
    s.reconnect(first, head, first);

    assertThatItWaitsKnowingOfNoOthers();
  }

  private void growToThreeVoters() {
    NEWCOMERS.forEach(s::add);
    NEWCOMERS.forEach(name -> assertThat(s.change(PROMOTE, name)).isCompleted());
    s.await("three voters", () -> s.cluster.history().members().voters().size() == 3);
    s.commit(s.leader());
  }

  private void assertThatItWaitsKnowingOfNoOthers() {
    s.isolate(first);
    s.cluster.configure(Cluster.Files.STALE);
    first.start();
    s.run(ofSeconds(5));

    assertThat(s.limitedBy(first)).contains("or are copies");
  }

  @Test
  void aLoneVoterGoesOnOnceItsNonVoterHasAnsweredOrIsGivenUp() {
    Machine auditor = s.add("east-9");
    first.powerOff();
    first.start();
    s.commit(s.leader());

    s.cluster.machines().forEach(Machine::powerOff);
    first.start();
    s.run(ofSeconds(3));
    assertThat(s.recover(first, List.of(first)).orElseThrow().givenUp())
        .containsExactly(auditor.name());
    s.commit(s.leader());
  }
}
