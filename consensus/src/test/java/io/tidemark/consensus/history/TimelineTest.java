package io.tidemark.consensus.history;

import static io.tidemark.consensus.history.HashCheck.DIFFERS;
import static io.tidemark.consensus.history.HashCheck.SAME;
import static io.tidemark.consensus.history.HashCheck.UNKNOWN;
import static io.tidemark.consensus.history.HeadVerdict.AHEAD;
import static io.tidemark.consensus.history.HeadVerdict.CONTAINED;
import static io.tidemark.consensus.history.HeadVerdict.CONTRADICTED;
import static io.tidemark.consensus.history.HeadVerdict.FOREIGN;
import static io.tidemark.consensus.history.HeadVerdict.GIVEN_UP;
import static io.tidemark.consensus.history.HeadVerdict.TOO_OLD;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.log.Ancestry;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.Membership;
import io.tidemark.log.TermHistory;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Heads are judged against a log with the terms 1 (IDs 1 to 10) and 3 (IDs 11 to 20). */
class TimelineTest {
  private static final HistoryId OWN = new HistoryId("11".repeat(HistoryId.BYTES));
  private static final HistoryId OTHER = new HistoryId("22".repeat(HistoryId.BYTES));
  private static final Ancestry FIRST = new Ancestry(OWN, List.of());

  private final LogPosition termOne = write(founded(), 9);
  private final LogPosition elected = elect(termOne, 3, 0);
  private final LogPosition end = write(elected, 9);

  @Test
  void aHeadOfTheLogIsContainedAndOneThatContinuesItIsAhead() {
    assertThat(judge(termOne, SAME)).isEqualTo(CONTAINED);
    assertThat(judge(termOne, UNKNOWN)).isEqualTo(TOO_OLD);
    assertThat(judge(write(end, 5), UNKNOWN)).isEqualTo(AHEAD);
    assertThat(judge(elect(end, 4, 0), UNKNOWN)).isEqualTo(AHEAD);
  }

  @Test
  void theSameIdWithAnotherHashIsContradicted() {
    assertThat(judge(end, DIFFERS)).isEqualTo(CONTRADICTED);
  }

  @Test
  void anotherElectionOfTheSameTermIsContradictedWithoutAnyEntry() {
    LogPosition rival = elect(termOne, 3, 1);

    assertThat(judge(write(rival, 9), UNKNOWN)).isEqualTo(CONTRADICTED);
    assertThat(judge(write(rival, 99), UNKNOWN)).isEqualTo(CONTRADICTED);
  }

  @Test
  void aHeadPastTheEndIsContradictedIfItsTermCannotFollow() {
    assertThat(judge(write(termOne, 99), UNKNOWN)).isEqualTo(CONTRADICTED);
    assertThat(judge(write(elect(termOne, 4, 0), 99), UNKNOWN)).isEqualTo(CONTRADICTED);
  }

  @Test
  void aRecoveryGivesUpOnlyWhatTheLogLacks() {
    LogPosition recovered =
        end.after(new LogEntry(1003, 21, 1, LogEntry.Kind.RECOVERY, new byte[0]));
    var timeline = new Timeline(FIRST, recovered.terms(), recovered.id());

    assertThat(recovered.head(OWN).epoch()).isEqualTo(new Epoch(OWN, 1003));
    assertThat(timeline.judge(end.head(OWN), SAME)).isEqualTo(CONTAINED);
    assertThat(timeline.judge(write(end, 99).head(OWN), UNKNOWN)).isEqualTo(GIVEN_UP);
  }

  @Test
  void aRestoreGivesUpItsParentsHeadsPastTheCutWhateverTheirTerm() {
    var restored =
        new Timeline(
            new Ancestry(OTHER, List.of(new Ancestry.Ancestor(OWN, termOne.id()))),
            termOne.terms().afterGap(TermHistory.Gap.RESTORE, 5000, 11),
            new TxId(5000, 11));

    assertThat(restored.judge(termOne.head(OWN), UNKNOWN).isHeld()).isTrue();
    assertThat(restored.judge(end.head(OWN), UNKNOWN)).isEqualTo(GIVEN_UP);
    assertThat(restored.judge(elect(end, 9000, 0).head(OWN), UNKNOWN)).isEqualTo(GIVEN_UP);
  }

  @Test
  void aHeadOfAnotherHistoryOrOfNoPossibleOneIsForeign() {
    var timeline = new Timeline(FIRST, end.terms(), end.id());
    var beforeItsEpoch = new Head(new Epoch(OWN, 7), new TxId(5, 30), 1);
    var huge = new Head(new Epoch(OWN, 0), new TxId(Long.MAX_VALUE, 30), 1);

    assertThat(List.of(end.head(OTHER), beforeItsEpoch, huge))
        .allMatch(head -> timeline.judge(head, UNKNOWN) == FOREIGN);
  }

  private HeadVerdict judge(LogPosition head, HashCheck hash) {
    LogPosition stored = LogPosition.decode(ByteBuffer.wrap(end.encode()));
    return new Timeline(FIRST, stored.terms(), stored.id()).judge(head.head(OWN), hash);
  }

  private static LogPosition founded() {
    var members =
        new Membership(Membership.founders(List.of("a")).members(), Membership.HEADS_PROTOCOL);
    return LogPosition.ORIGIN.after(new LogEntry(1, 1, 1, LogEntry.Kind.MEMBERS, members.encode()));
  }

  private static LogPosition elect(LogPosition at, long term, int nonce) {
    return at.after(
        new LogEntry(term, at.seqno() + 1, 1, LogEntry.Kind.LEADER, new byte[] {(byte) nonce}));
  }

  private static LogPosition write(LogPosition at, int count) {
    return at.after(
        new LogEntry(at.id().term(), at.seqno() + 1, count, LogEntry.Kind.DATA, new byte[1]));
  }
}
