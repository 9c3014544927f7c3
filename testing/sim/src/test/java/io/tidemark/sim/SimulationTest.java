package io.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SimulationTest {
  @Test
  void aFixedSetOfSeedsKeepsTheContractAndReachesTheHardCases() {
    assertThat(tallyOfPassing(1500, Simulation.Kind.USUAL).counts())
        .containsKeys(
            "runs with 3 voters",
            "runs with 5 voters",
            "runs with 7 voters",
            "declined: overdrawn",
            "declined: above-ceiling",
            "declined: out_of_bounds",
            "client transaction that read NOTHING",
            "client transaction that read ONE_SEAT",
            "client transaction that read ALL_SEATS",
            "conflict",
            "write Invalid",
            "write unknown",
            "run at the leader",
            "duplicate of a Pending write",
            "status Pending",
            "read CURRENT, uncommitted",
            "read LINEARIZABLE",
            "rolled back",
            "member REPLACE",
            "member PROMOTE",
            "member REMOVE",
            "resumes",
            "is confirmed by its boot entry",
            "steps down: it has handed over",
            "checkpoint installed",
            "start without a state",
            "old folders, shown by LOGBOOK",
            "old folders, shown by DAMAGED_LOGBOOK",
            "old folders, shown by BIRTH_MARK",
            "log read from disk",
            "write cut short",
            "progress of a bare majority");
  }

  @Test
  void aFixedSetOfDisastersContradictsNoHeadAndReachesEveryEnding() {
    assertThat(tallyOfPassing(400, Simulation.Kind.DISASTERS).counts())
        .containsKeys(
            "loss by SNAPSHOT",
            "loss by IMAGE",
            "loss by EMPTY_DISK",
            "loss after a removal",
            "stopped clocks",
            "commit moved during a roll call",
            "head CONTRADICTED",
            "head GIVEN_UP",
            "ended by a holder's return",
            "recover after a fork",
            "recover after a loss",
            "ended by a restore");
  }

  @Test
  void aFixedSetOfClustersWithAnArchivePassesAndMeetsEveryFaultOfIt() {
    assertThat(tallyOfPassing(100, Simulation.Kind.ARCHIVE).counts())
        .containsKeys(
            "empty mount points",
            "copy of the archive mounted",
            "state rebuilt from the archive",
            "revocations confirmed",
            "archive taken over");
  }

  @Test
  void aFixedSetOfClustersSignsOnlyCommittedRowsAndProvesEachOfThem() {
    assertThat(tallyOfPassing(150, Simulation.Kind.RECEIPTS).counts())
        .containsKeys(
            "tree signed",
            "receipt proved",
            "receipt proved from a stored stretch",
            "signers changed",
            "restore signed",
            "recovery signed",
            "rolled back",
            "member REPLACE",
            "checkpoint installed",
            "recover after a loss",
            "ended by a restore");
  }

  @Test
  void aFixedSetOfReadersGetsWhatItMaySeeInEveryWay() {
    assertThat(tallyOfPassing(150, Simulation.Kind.READERS).counts())
        .containsKeys(
            "feed item from the tail",
            "feed item from the log",
            "feed item withheld",
            "feed broken off within a page",
            "feed ended as FORBIDDEN",
            "feed ended as TOO_OLD",
            "feeds left a cut-off node",
            "letter read from memory",
            "letters read by GET",
            "letters read by SCAN",
            "letters read by INDEX",
            "letters read by QUERY",
            "letters refused as FORBIDDEN",
            "letter swept",
            "version for a backup",
            "tick committed");
  }

  @Test
  void aFixedSetOfStartsIsSoundAndMeetsEveryAccident() {
    assertThat(tallyOfPassing(100, Simulation.Kind.STARTS).counts())
        .containsKeys(
            "start with other members",
            "start as a successor that was never restored",
            "start on a foreign folder",
            "start without the newest segments",
            "start without the oldest segments and the state",
            "start after a passing read error",
            "start with a stray founding order");
  }

  private static Tally tallyOfPassing(int seeds, Simulation.Kind kind) {
    var tally = new Tally();
    List<Simulation.Verdict> verdicts =
        LongStream.rangeClosed(1, seeds)
            .parallel()
            .mapToObj(seed -> Simulation.run(seed, kind, null))
            .toList();
    for (Simulation.Verdict verdict : verdicts) {
      if (verdict.violation() != null) {
        throw new AssertionError(verdict.describe(), verdict.violation());
      }
      tally.add(verdict.tally());
    }
    return tally;
  }

  @ParameterizedTest
  @EnumSource
  void aSeedReplaysExactlyWhetherOrNotItIsTraced(Simulation.Kind kind) {
    for (long seed = 1; seed <= 20; seed++) {
      var first = new ArrayList<String>();
      var second = new ArrayList<String>();
      Simulation.run(seed, kind, first::add);
      long traced = Simulation.run(seed, kind, second::add).fingerprint();

      assertThat(second).isNotEmpty().isEqualTo(first);
      assertThat(Simulation.run(seed, kind, null).fingerprint()).isEqualTo(traced);
    }
  }
}
