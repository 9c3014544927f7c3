package io.tidemark.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.wire.v1.Clocks;
import io.tidemark.wire.v1.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nobody can tell which of two clocks is wrong, so {@code status} must show that they differ. */
class TimeStatusTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final long HOUR = 3_600_000;

  @Test
  void clocksThatDifferByASecondGiveNoWarning() {
    assertThat(text(node("a", NOW, NOW), node("b", NOW + 1000, NOW))).doesNotContain("WARNING");
  }

  @Test
  void aNodeWhoseClockDisagreesIsNamed() {
    assertThat(text(node("a", NOW, NOW), node("b", NOW + HOUR, NOW)))
        .contains("WARNING: the clock of b is 3,600 s ahead of")
        .doesNotContain("clock of a");
  }

  @Test
  void aLedgerTimeThatIsBehindTheClocksNamesTheCommandThatAdvancesIt() {
    assertThat(text(node("a", NOW, NOW - HOUR)))
        .contains("the ledger's time is 3,600 s behind", "tidemark advance-time");
  }

  @Test
  void aLedgerTimeThatIsAheadOfTheClocksIsLeftToRunSlowly() {
    assertThat(text(node("a", NOW, NOW + HOUR)))
        .contains("runs slowly")
        .doesNotContain("advance-time");
  }

  private static String text(NodeStatus... answers) {
    return TimeStatus.of(answers[0], List.of(answers)).text();
  }

  private static NodeStatus node(String name, long ownMillis, long ledgerMillis) {
    var clocks =
        Clocks.newBuilder().setMajorityMs(NOW).setOwnMs(ownMillis).setLedgerMs(ledgerMillis);
    return NodeStatus.newBuilder().setNode(name).setClocks(clocks).build();
  }
}
