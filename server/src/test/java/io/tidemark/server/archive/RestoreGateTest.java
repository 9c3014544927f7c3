package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.log.TermHistory;
import io.tidemark.server.archive.RestoreGate.Break;
import io.tidemark.server.archive.RestoreGate.Evidence;
import io.tidemark.server.transfer.Restoration.Point;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Which options a take-over needs, for each thing that may be known of the old cluster. */
class RestoreGateTest {
  private static final TermHistory FIRST = TermHistory.EMPTY.with(1, 1);
  private static final TermHistory RESTORED = FIRST.afterGap(TermHistory.Gap.RESTORE, 9000, 21);

  @Test
  void theEndOfTheHistoryNeedsNothing() {
    assertThat(needs("1.30", FIRST, knows("1.30"), knows("1.12"), knows("0.0"))).isEmpty();
  }

  @Test
  void theLatestCommitThatAnybodyKnowsMustBeNamed() {
    assertThat(needs("1.20", FIRST, knows("1.30"), knows("9000.25"), knows("1.20")))
        .containsExactly("--give-up 9000.25");
  }

  @Test
  void anotherIdThanThatCommitDoesNotDo() {
    RestoreGate gate = RestoreGate.judge(point("1.20", FIRST), List.of(knows("1.30")));

    assertThat(gate.missingOptions(TxId.parse("1.30"), false)).isEmpty();
    assertThat(gate.missingOptions(TxId.parse("1.29"), true)).isNotEmpty();
    assertThat(gate.missingOptions(TxId.parse("99.99"), true)).isNotEmpty();
  }

  @Test
  void theHigherTermOfAClusterThatNeverTookOverHidesNoCommitOfProduction() {
    assertThat(needs("9000.50", RESTORED, knows("1.30"))).containsExactly("--give-up 1.30");
  }

  @Test
  void theRecordThatARehearsalLeftInItsOwnArchiveExcusesNoCommitOfProduction() {
    var own = new Evidence("own", TxId.parse("9000.50"), List.of(), Set.of(9000L), Set.of());

    assertThat(needs("9000.50", RESTORED, own, knows("1.30"))).containsExactly("--give-up 1.30");
  }

  @Test
  void whatAnEarlierTakeOverOrRecoveryGaveUpIsNotNamedAgain() {
    var recorded =
        new Evidence("own", TxId.parse("9000.50"), List.of(), Set.of(9000L), Set.of(9000L));

    assertThat(needs("9000.50", RESTORED, knows("1.30"), recorded)).isEmpty();
    assertThat(needs("1001.50", FIRST.afterRecovery(1001, 21, 1), knows("1.30"))).isEmpty();
  }

  @Test
  void aCommitOnTheOtherSideOfAForkMustBeNamed() {
    assertThat(needs("2.50", FIRST.with(2, 21), knows("1.30"))).containsExactly("--give-up 1.30");
  }

  @Test
  void aPointPastTheCutOfABreakNeedsTheWordThatItWasGivenUp() {
    Evidence recovered =
        knows("1001.25", new Break("it", "recovery", 1001, TxId.parse("1.20"), true));

    assertThat(needs("1.21", FIRST, recovered)).containsExactly("--give-up 1001.25", "--given-up");
    assertThat(needs("1.20", FIRST, recovered)).containsExactly("--give-up 1001.25");
  }

  @Test
  void aRecoveryThatOnlyTheFolderKnowsMayHaveGivenAnyEarlierPointUp() {
    var parent = new ParentCluster(0, List.of(), TxId.parse("1001.25"), 1001);
    Evidence folder = Evidence.inFolder(parent, null);
    Evidence archive =
        knows("1001.25", new Break("it", "recovery", 1001, TxId.parse("1.20"), true));

    assertThat(needs("1.10", FIRST, folder)).contains("--given-up");
    assertThat(needs("1.10", FIRST, folder, archive)).doesNotContain("--given-up");
  }

  @Test
  void aTakeOverGivesAPointUpOnceAnythingKnowsACommitOfItsCluster() {
    Evidence parent = knows("1.30", new Break("it", "take-over", 9000, TxId.parse("1.20"), false));

    assertThat(needs("1.30", FIRST, parent)).isEmpty();
    assertThat(needs("1.30", FIRST, parent, knows("9000.25"))).contains("--given-up");
  }

  private static Evidence knows(String lastCommit, Break... breaks) {
    return new Evidence("it", TxId.parse(lastCommit), List.of(breaks), Set.of(), Set.of());
  }

  private static Point point(String id, TermHistory terms) {
    return new Point(TxId.parse(id), terms, 0);
  }

  private static List<String> needs(String id, TermHistory terms, Evidence... known) {
    return RestoreGate.judge(point(id, terms), List.of(known)).missingOptions(null, false);
  }
}
