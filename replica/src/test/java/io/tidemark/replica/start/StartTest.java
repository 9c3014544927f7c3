package io.tidemark.replica.start;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.history.HistoryId;
import io.tidemark.log.Ancestry;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogOptions;
import io.tidemark.log.LogPosition;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.TermHistory;
import io.tidemark.log.Vote;
import io.tidemark.log.WitnessState;
import io.tidemark.log.disk.SimulatedDisk;
import io.tidemark.log.meta.Stored;
import io.tidemark.replica.founding.DiskLabel;
import io.tidemark.replica.founding.Founder;
import io.tidemark.replica.founding.FoundingOrder;
import io.tidemark.replica.start.DiskEvidence.FolderFacts;
import io.tidemark.replica.start.DiskEvidence.MachineFacts;
import io.tidemark.replica.start.DiskEvidence.StateFacts;
import io.tidemark.replica.start.StartDecision.AwaitFounding;
import io.tidemark.replica.start.StartDecision.Fault;
import io.tidemark.replica.start.StartDecision.Refuse;
import io.tidemark.replica.start.StartDecision.Rejoin;
import io.tidemark.replica.start.StartDecision.Resume;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each test changes a few facts about a sound node that has just been rebooted. */
class StartTest {
  private static final Vote VOTE = new Vote(2, "a", true);
  private static final FoundingOrder ORDER =
      new FoundingOrder("c", 8, new TreeMap<>(Map.of("n1", "d1", "n2", "d2", "n3", "d3")), null);
  private static final TxId LAST = new TxId(2, 3);

  private final SplittableRandom random = new SplittableRandom(1);
  private SimulatedDisk disk = new SimulatedDisk(random);
  private StateFacts state = stateAt(TxId.ZERO);
  private boolean identityIsSound = true;
  private boolean isCopy;
  private boolean hasState = true;
  private DiskLabel label = new DiskLabel("d1");
  private @Nullable HistoryId pinned;
  private List<String> configured = List.of("n1", "n2", "n3");
  private long incarnation;
  private Stored<List<String>> recorded = new Stored.Present<>(configured);
  private @Nullable WitnessState witness;
  private Stored<TxId> logbook = new Stored.Present<>(LAST);

  StartTest() {
    try (SegmentedLog log = open()) {
      log.log().saveVote(VOTE);
      for (int seqno = 1; seqno <= LAST.seqno(); seqno++) {
        log.log().append(new LogEntry(LAST.term(), seqno, 1, LogEntry.Kind.DATA, new byte[1]));
      }
      log.writer().step();
    }
  }

  @Test
  void afterARebootTheNodeRejoinsWithAnIntactDisk() {
    assertRejoinsIntact();
  }

  @Test
  void aWitnessThatMatchesTheDiskLetsTheNodeResumeEvenFromACopyOrWithADamagedLogbook() {
    var seen = new WitnessState(7, VOTE, LAST);
    witness = seen;
    isCopy = true;
    logbook = new Stored.Damaged<>();
    assertThat(start()).isEqualTo(new Resume(seen));
  }

  @Test
  void aDiskThatLacksAnEntryWhichTheWitnessSawIsLost() {
    witness = new WitnessState(7, VOTE, new TxId(2, 4));
    assertLost("behind the witness");
  }

  @Test
  void aDiskThatLacksAVoteWhichTheWitnessSawIsLost() {
    witness = new WitnessState(7, new Vote(2, "b", true), LAST);
    assertLost("behind the witness");
  }

  @Test
  void entriesOfAnEarlierTermMayHaveBeenTruncatedJustBeforeTheCrash() {
    witness = new WitnessState(7, VOTE, new TxId(1, 4));
    assertRejoinsIntact();
  }

  @Test
  void aLogbookThatIsAheadOverrulesTheWitness() {
    witness = new WitnessState(7, VOTE, LAST);
    logbook = new Stored.Present<>(new TxId(2, 5));
    assertLost("ends at 2.3, and this machine has seen it hold 2.5");
  }

  @Test
  void aLogOfALaterTermThanTheLogbooksLacksNothing() {
    logbook = new Stored.Present<>(new TxId(1, 5));
    assertRejoinsIntact();
  }

  @Test
  void aDamagedLogbookIsNotTakenForAMissingOne() {
    logbook = new Stored.Absent<>();
    assertRejoinsIntact();
    logbook = new Stored.Damaged<>();
    assertLost("the logbook is damaged");
  }

  @Test
  void theReasonForALossIsKeptAfterItsEvidenceIsGone() {
    isCopy = true;
    assertLost("is a copy");
    isCopy = false;
    assertLost("is a copy");
  }

  @Test
  void anEmptyDiskAwaitsFoundingOnlyOnAMachineThatHasNeverRunTheNode() {
    disk = new SimulatedDisk(random);
    logbook = new Stored.Absent<>();
    assertAwaits("no founding order");

    label = label.given(ORDER);
    witness = new WitnessState(7, Vote.NONE, TxId.ZERO);
    assertLost("is empty");
    witness = null;
    logbook = new Stored.Present<>(LAST);
    assertLost("has seen it hold");

    logbook = new Stored.Absent<>();
    assertThat(start()).isEqualTo(new StartDecision.Found(ORDER));
  }

  @Test
  void anOrderIsVoidUnlessItDescribesThisNodeExactly() {
    logbook = new Stored.Absent<>();
    label = label.given(ORDER);
    assertThat(start()).as("a disk with a history").isInstanceOf(Rejoin.class);

    disk = new SimulatedDisk(random);
    label = new DiskLabel("reinstalled").given(ORDER);
    assertAwaits("another disk");

    var restore = new FoundingOrder.Restore("n1", LAST, null);
    label = new DiskLabel("d1").given(new FoundingOrder("c", 8, ORDER.disks(), restore));
    assertAwaits("other data");

    label = label.given(ORDER);
    pinned = Ancestry.derivedId("c", TxId.ZERO);
    assertAwaits("has history " + pinned);

    configured = List.of("n1");
    assertAwaits("other members");
  }

  @Test
  void aUsedOrderDoesNotVouchForTheDiskAgainOnceItsLogIsDeleted() {
    logbook = new Stored.Absent<>();
    disk = new SimulatedDisk(random);
    label = label.given(ORDER);
    assertThat(start()).isEqualTo(new StartDecision.Found(ORDER));
    label = label.asUsed();
    assertThat(start())
        .isInstanceOfSatisfying(Rejoin.class, r -> assertThat(r.diskIsLost()).isFalse());

    disk = new SimulatedDisk(random);

    assertAwaits("no founding order");
  }

  private void assertAwaits(String reason) {
    StartDecision decision = start();
    assertThat(decision).isInstanceOf(AwaitFounding.class);
    assertThat(decision.reason()).contains(reason);
    try (SegmentedLog log = open()) {
      assertThat(log.isIntact()).isFalse();
    }
  }

  @Test
  void aDamagedIdentityRefusesTheData() {
    identityIsSound = false;
    assertRefused(Fault.LOG, "identity is damaged");
  }

  @Test
  void aStateAheadOfTheLogIsRefusedUnlessItsPositionInTheLogWasKept() {
    LogPosition ahead = positionAt(9);
    state = stateAt(ahead.id());
    assertRefused(Fault.LOG, "does not continue");
    state = new StateFacts(ahead.id(), Optional.of(ahead), Optional.empty());
    assertLost("had reached 2.9");
  }

  @Test
  void anInterruptedInstallIsFinishedAndAnOlderStateIsThenRefused() {
    LogPosition checkpoint = positionAt(9);
    state = new StateFacts(checkpoint.id(), Optional.empty(), Optional.of(checkpoint));
    assertRejoinsIntact();
    state = stateAt(LAST);
    assertRefused(Fault.STATE, "begins only after 2.9");
  }

  @Test
  void aLogThatLostItsOldestSegmentIsUsedWithoutAStateOnlyIfThatSegmentWasCommitted() {
    hasState = false;
    logbook = new Stored.Absent<>();
    writeLogWithoutEntryOne(1);
    assertRejoinsIntact();

    writeLogWithoutEntryOne(0);
    assertRefused(Fault.LOG, "begins after 2.1, and nothing shows that to be committed");

    logbook = new Stored.Present<>(new TxId(2, 1));
    assertRejoinsIntact();
  }

  /** Each entry fills a segment, and the later ones record this commit. */
  private void writeLogWithoutEntryOne(long committedSeqno) {
    disk = new SimulatedDisk(random);
    try (var log = SegmentedLog.open(disk, new LogOptions(300, 0, 1 << 20), random, 0)) {
      log.log().saveVote(VOTE);
      for (int seqno = 1; seqno <= LAST.seqno(); seqno++) {
        byte[] payload = new byte[400];
        random.nextBytes(payload);
        log.log().append(new LogEntry(LAST.term(), seqno, 1, LogEntry.Kind.DATA, payload));
        log.writer().step();
        log.log().release(committedSeqno);
      }
    }
    disk.delete("000000000001.seg");
    disk.syncFolder();
  }

  @Test
  void aSuccessorThatWasFoundedWithoutItsRestoreDoesNotStart() {
    incarnation = LAST.term();
    assertThat(start()).isNotInstanceOf(Refuse.class);
    incarnation++;
    assertRefused(Fault.CONFIGURATION, "founded without a restore");
  }

  @Test
  void aNodeDoesNotStartWithOtherMembersThanItHadBefore() {
    configured = List.of("n1");
    assertRefused(Fault.CONFIGURATION, "a cluster of n1, n2, n3");
  }

  @Test
  void aMembersFileThatIsGoneOrDamagedIsNotWrittenAnewFromTheConfiguration() {
    recorded = new Stored.Absent<>();
    assertRefused(Fault.CONFIGURATION, "has lost its members file");
    assertThat(recorded.isAbsent()).isTrue();
    recorded = new Stored.Damaged<>();
    assertRefused(Fault.LOG, "members file is damaged");
  }

  @Test
  void anUnusedDiskTakesItsMembersFromTheConfiguration() {
    disk = new SimulatedDisk(random);
    configured = List.of("n1");
    assertThat(start()).isNotInstanceOf(Refuse.class);
    assertThat(recorded.ifSound()).contains(configured);
  }

  private void assertRejoinsIntact() {
    assertThat(start())
        .isInstanceOfSatisfying(Rejoin.class, it -> assertThat(it.diskIsLost()).isFalse());
    assertThat(open().isIntact()).isTrue();
  }

  private void assertLost(String reason) {
    StartDecision decision = start();
    assertThat(decision).isEqualTo(new Rejoin(decision.reason(), true));
    assertThat(decision.reason()).contains(reason);
    assertThat(open().isIntact()).isFalse();
  }

  private void assertRefused(Fault fault, String reason) {
    StartDecision decision = start();
    assertThat(decision).isEqualTo(new Refuse(fault, decision.reason()));
    assertThat(decision.reason()).contains(reason);
  }

  private StartDecision start() {
    try (SegmentedLog log = open()) {
      return Start.on(
          log,
          hasState ? state : null,
          new FolderFacts(
              identityIsSound,
              isCopy,
              recorded,
              new Founder("c", "n1", Set.copyOf(configured), label, pinned)),
          new MachineFacts(configured, incarnation, witness, logbook),
          names -> recorded = new Stored.Present<>(names));
    }
  }

  private SegmentedLog open() {
    disk.crash();
    return SegmentedLog.open(disk, LogOptions.DEFAULT, random, state.position().seqno());
  }

  private static StateFacts stateAt(TxId position) {
    return new StateFacts(position, Optional.empty(), Optional.empty());
  }

  private static LogPosition positionAt(long seqno) {
    return new LogPosition(new TxId(2, seqno), 1, TermHistory.EMPTY.with(2, 1));
  }
}
