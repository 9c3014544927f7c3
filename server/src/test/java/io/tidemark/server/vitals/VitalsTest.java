package io.tidemark.server.vitals;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.wire.v1.Vitals;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VitalsTest {
  @Test
  void aFaultShowsInItsThirdSecondAndAHiccupNever() {
    var seconds = new LastSeconds();

    assertThat(
            IntStream.of(90, 0, 0, 0, 0, 60, 60, 60, 60, 0, 0, 0)
                .map(paused -> seconds.add(second(paused)).getPausedPercent()))
        .containsExactly(0, 0, 0, 0, 0, 0, 0, 60, 60, 60, 60, 0);
  }

  @Test
  void twoSlowAnswersMakeNoSlowLinkButADiskThatSeldomSyncsStillShows() {
    var seconds = new LastSeconds();
    Vitals sum = Vitals.getDefaultInstance();
    for (long micros : new long[] {900_000, 0, 800_000, 0, 0}) {
      Vitals.Builder second = Vitals.newBuilder().setSyncMicros(micros);
      second.addLinksBuilder().setPeer("b").setRoundTripMicros(micros + 5);
      sum = seconds.add(second.build());
    }

    assertThat(sum.getSyncMicros()).isEqualTo(800_000);
    assertThat(sum.getLinks(0).getRoundTripMicros()).isEqualTo(5);
  }

  @Test
  void onlyAFewSendersAreNamedAndAMemberSeesOnlyItself() {
    var seconds = new LastSeconds();
    Vitals.Builder second = Vitals.newBuilder();
    IntStream.range(0, 50).forEach(i -> second.addSendersBuilder().setName("b" + i).setWaiting(i));
    seconds.add(second.build());
    assertThat(seconds.add(second.build()).getSendersList()).isEmpty();
    Vitals sum = seconds.add(second.build());

    assertThat(VitalSigns.shownTo(new Principal("root", Role.ADMIN), sum).getSendersList())
        .extracting(Vitals.Sender::getName)
        .containsExactly("b49", "b48", "b47", "b46");
    assertThat(VitalSigns.shownTo(new Principal("b48", Role.MEMBER), sum).getSendersList())
        .extracting(Vitals.Sender::getName)
        .containsExactly("b48");
  }

  @Test
  void theHistoryAnswersOnlyForTheHourThatItCovers() {
    var history = new VitalsHistory();
    for (int i = 1; i <= 4000; i++) {
      history.add(Vitals.newBuilder().setAtMs(i * 1000L).build(), new TxId(1, i * 10L));
    }

    assertThat(history.at(new TxId(1, 4000))).isEmpty();
    assertThat(history.at(400_000)).isEmpty();
    assertThat(history.at(new TxId(1, 4995)).map(Vitals::getAtMs)).hasValue(502_000L);
    assertThat(history.at(499_500).map(Vitals::getAtMs)).hasValue(502_000L);
    assertThat(history.at(new TxId(2, 50_000)).map(Vitals::getAtMs)).hasValue(4_000_000L);
  }

  @Test
  void aCommitWaitsForAllWhoLackItUntilOneOfThemMakesTheMajority() {
    var commits = new SlowCommits();
    var id = new TxId(2, 15);
    commits.add(look(10, 10, 3), true);
    commits.add(look(12, 12, 4), true);
    assertThat(commits.waitedFor(id)).containsExactly("b", "c");

    commits.add(look(20, 20, 5), false);
    assertThat(commits.waitedFor(id)).containsExactly("b");
    assertThat(commits.waitedFor(new TxId(2, 10))).isEmpty();
    assertThat(commits.waitedFor(new TxId(3, 15))).isEmpty();
    assertThat(commits.isOpen()).isFalse();
  }

  private static SlowCommits.Look look(long committed, long b, long c) {
    return new SlowCommits.Look(new TxId(2, 20), committed, Map.of("a", 20L, "b", b, "c", c));
  }

  private static Vitals second(int pausedPercent) {
    return Vitals.newBuilder().setPausedPercent(pausedPercent).build();
  }
}
