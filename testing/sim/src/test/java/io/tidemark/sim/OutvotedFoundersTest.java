package io.tidemark.sim;

import static io.tidemark.consensus.membership.MemberChange.Kind.PROMOTE;
import static io.tidemark.consensus.membership.MemberChange.Kind.REMOVE;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.message.Message;
import io.tidemark.log.Membership.Suffrage;
import io.tidemark.log.NodeId;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three voters grow to five, and their disks go back to before that. */
class OutvotedFoundersTest {
  private static final List<String> NEWCOMERS = List.of("east-8", "east-9");

  private final Scenario s = new Scenario(3);
  private final List<Machine> founders = s.cluster.machines();

  @Test
  void twoOldImagesNeverBecomeAMinorityWhileTheThirdFounderKnowsOfNoNewcomer() {
    Machine down = s.allBut(s.leader()).getLast();
    down.powerOff();
    List<Machine> imaged = s.allBut(down);
    imaged.forEach(Machine::backUp);
    NEWCOMERS.forEach(s::add);
    assertThat(s.change(PROMOTE, "east-8")).isCompleted();

    assertThatThrownBy(s.change(PROMOTE, "east-9")::join)
        .hasMessageContaining("the voter %s has not caught up", down.name());

    down.start();
    s.run(ofSeconds(2));
    TxId id = goBack(imaged, this::promote);
    down.powerOff();
    startFoundersAlone(Cluster.Files.STALE);
    assertThatTheyWaitAndKeep(id);
  }

  @Test
  void aFounderThatKnewOfTheNewcomersMayBeDown() {
    NEWCOMERS.forEach(s::add);
    s.leader().powerOff();

    promote();
  }

  @Test
  void theyWaitForTheNewcomersThatTheirConfigurationLists() {
    TxId id = growAndGoBack();

    startFoundersAlone(Cluster.Files.CURRENT);

    assertThatTheyWaitAndKeep(id);
  }

  @Test
  void oldFoundersWaitForTheNewcomersThatTheyHaveTurnedAway() {
    TxId id = growAndGoBack();
    founders.forEach(founder -> founder.turnAway(newcomers()));

    startFoundersAlone(Cluster.Files.STALE);

    assertThatTheyWaitAndKeep(id);
  }

  @Test
  void theyWaitForTheNewcomersWhoseHeadsClientsShow() {
    TxId id = growAndGoBack();
    for (String name : NEWCOMERS) {
      s.reconnect(founders.getFirst(), s.headOf(s.machine(name), id), s.machine(name));
    }

    startFoundersAlone(Cluster.Files.STALE);

    assertThatTheyWaitAndKeep(id);
  }

  @Test
  void withoutAnArchiveTheyGoOnAloneIfNothingNamesANewcomer() {
    growAndGoBack();
    s.allowForks();

    startFoundersAlone(Cluster.Files.STALE);

    assertThat(founders.stream().filter(Scenario::inOffice)).as("founders that lead").hasSize(1);
  }

  @Test
  void oldFoundersWaitIfTheirImagesListTheNewcomersAsNonVoters() {
    NEWCOMERS.forEach(s::add);
    TxId id = goBackFrom(this::promote);

    startFoundersAlone(Cluster.Files.CURRENT);

    assertThatTheyWaitAndKeep(id);
  }

  @Test
  void oldFoundersWaitIfTheirImagesListTheNewcomersAsFormerMembers() {
    addAndRemoveTheNewcomers();
    TxId id = growAndGoBack();

    startFoundersAlone(Cluster.Files.CURRENT);

    assertThatTheyWaitAndKeep(id);
  }

  @Test
  void oneCallOfFormerMembersToOneOldFounderMakesThemAllWait() {
    addAndRemoveTheNewcomers();
    TxId id = growAndGoBack();
    founders.getFirst().turnAway(newcomers());

    startFoundersAlone(Cluster.Files.STALE);

    assertThatTheyWaitAndKeep(id);
  }

  @Test
  void oldFoundersWaitAfterACallThoughTheirConfigurationStillListsTheFormerMembers() {
    addAndRemoveTheNewcomers();
    TxId id = growAndGoBack();
    founders.getFirst().turnAway(newcomers());

    startFoundersAlone(Cluster.Files.FORMER);

    assertThatTheyWaitAndKeep(id);
  }

  @Test
  void whoHoldUpNobodyByThemselves() {
    addAndRemoveTheNewcomers();
    founders.forEach(Machine::powerOff);

    startFoundersAlone(Cluster.Files.FORMER);

    s.commit(s.leader());
  }

  @Test
  void theMachinesThatHaveLeftHoldUpNobodyThoughTheyCall() {
    addAndRemoveTheNewcomers();
    founders.forEach(Machine::powerOff);
    founders.forEach(founder -> founder.turnAway(newcomers()));

    startFoundersAlone(Cluster.Files.STALE);

    s.commit(s.leader());
  }

  @Test
  void aSingleNonVoterIsHeardIfItRuns() {
    Machine far = s.add("west-9");
    TxId id =
        goBackFrom(
            () -> {
              assertThat(s.change(PROMOTE, far.name())).isCompleted();
              s.await("four voters", () -> s.cluster.history().members().voters().size() == 4);
            });

    s.healAndSettle();

    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void afterAPowerCutNobodyWaitsForOneNonVoterThatIsDown(int nonVoters) {
    List<Machine> added = NEWCOMERS.stream().limit(nonVoters).map(s::add).toList();
    s.cluster.machines().forEach(Machine::powerOff);

    s.allBut(added.getLast()).forEach(Machine::start);

    s.commit(s.leader());
  }

  @Test
  void afterAPowerCutAnOperatorCanGiveUpTwoNonVotersThatAreDown() {
    NEWCOMERS.forEach(s::add);
    s.cluster.machines().forEach(Machine::powerOff);
    startFoundersAlone(Cluster.Files.CURRENT);

    assertThat(s.recover(founders.getFirst(), founders).orElseThrow().givenUp())
        .isEqualTo(NEWCOMERS);
    founders.subList(1, 3).forEach(founder -> s.recover(founder, founders));

    s.commit(s.leader());
  }

  @Test
  void aNodeVotesOnlyOnceItsOwnDiskShowsThatItIsStaged() {
    Machine added = s.add("east-8");
    added.stallDisk(true);

    var _ = Operator.ask(s.leader().running(), PROMOTE, added.name());
    s.run(ofSeconds(1));

    assertThat(s.cluster.history().members().suffrageOf(added.id())).isEqualTo(Suffrage.STAGING);
    added.stallDisk(false);
    s.await("four voters", () -> s.cluster.history().members().isVoter(added.id()));
  }

  @Test
  void anOperatorCanGiveTheNewcomersUp() {
    growAndGoBack();
    startFoundersAlone(Cluster.Files.CURRENT);

    assertThat(s.recover(founders.getFirst(), founders).orElseThrow().givenUp())
        .isEqualTo(NEWCOMERS);
  }

  @Test
  void nobodyWaitsForANodeThatWasRemovedLongAgoNotEvenOneWithAnEmptyDisk() {
    Machine removed = s.allBut(s.leader()).getLast();
    grow();
    assertThat(s.change(REMOVE, removed.name())).isCompleted();
    s.add("west-9");
    s.cluster.machines().forEach(Machine::powerOff);
    List<Machine> rest = s.allBut(removed);
    Machine emptied = rest.getFirst();
    emptied.wipe();
    rest.forEach(machine -> machine.turnAway(Set.of(removed.id())));
    s.cluster.configure(Cluster.Files.STALE);
    s.cluster.setTap((_, _, message) -> !(message instanceof Message.VoteRequest));

    s.cluster.heal(rest);

    s.await("every roll call", () -> rest.stream().allMatch(m -> m.witness() != null));
  }

  private TxId growAndGoBack() {
    return goBackFrom(this::grow);
  }

  private TxId goBackFrom(Runnable growth) {
    founders.forEach(Machine::backUp);
    return goBack(founders, growth);
  }

  private TxId goBack(List<Machine> imaged, Runnable growth) {
    growth.run();
    TxId id = s.commit(s.leader());
    s.run(ofSeconds(1));
    s.cluster.isolate(founders);
    imaged.forEach(Machine::powerOff);
    imaged.forEach(Machine::restoreBackup);
    s.run(ofSeconds(1));
    return id;
  }

  private void grow() {
    NEWCOMERS.forEach(s::add);
    promote();
  }

  private void addAndRemoveTheNewcomers() {
    List<Machine> added = NEWCOMERS.stream().map(s::add).toList();
    NEWCOMERS.forEach(name -> assertThat(s.change(REMOVE, name)).isCompleted());
    added.forEach(Machine::kill);
    s.run(ofSeconds(1));
  }

  private Set<NodeId> newcomers() {
    return NEWCOMERS.stream().map(name -> s.machine(name).id()).collect(toSet());
  }

  private void promote() {
    NEWCOMERS.forEach(name -> assertThat(s.change(PROMOTE, name)).isCompleted());
    s.await("five voters", () -> s.cluster.history().members().voters().size() == 5);
  }

  private void startFoundersAlone(Cluster.Files files) {
    s.cluster.configure(files);
    founders.forEach(Machine::start);
    s.run(ofSeconds(5));
  }

  private void assertThatTheyWaitAndKeep(TxId id) {
    for (Machine founder : founders) {
      assertThat(s.limitedBy(founder)).contains("roll call from east-8", "east-9");
    }
    s.healAndSettle();
    assertThat(s.cluster.members()).hasSize(5);
    for (Machine member : s.cluster.members()) {
      assertThat(s.status(member, id).answer()).isEqualTo(TxStatus.COMMITTED);
    }
  }
}
