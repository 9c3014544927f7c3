package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.history.HistoryId;
import io.tidemark.log.Ancestry.Ancestor;
import io.tidemark.log.TermHistory.Gap;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class AncestryTest {
  private static final HistoryId FOUNDED = new HistoryId("ab".repeat(HistoryId.BYTES));
  private static final TermHistory OLD = TermHistory.EMPTY.with(1, 1).with(3, 10);

  @Test
  void theFirstEntryNamesTheHistoryInEveryLaterPosition() {
    byte[] payload = LogPosition.foundingPayload(Membership.founders(List.of("a")), FOUNDED, 7);
    LogPosition later =
        LogPosition.ORIGIN
            .after(new LogEntry(1, 1, 1, LogEntry.Kind.MEMBERS, payload))
            .after(new LogEntry(4, 2, 1, LogEntry.Kind.LEADER, new byte[0]));

    LogPosition stored = LogPosition.decode(ByteBuffer.wrap(later.encode()));

    assertThat(stored).isEqualTo(later);
    assertThat(Ancestry.of(stored.terms(), "c")).isEqualTo(new Ancestry(FOUNDED, List.of()));
    assertThat(stored.at(0, 0)).isEqualTo(LogPosition.ORIGIN);
  }

  @Test
  void aHistoryOfAnOlderReleaseHasTheSameIdAtEveryPositionAndStoresNothing() {
    assertThat(Ancestry.of(OLD, "c"))
        .isEqualTo(Ancestry.of(OLD.truncateAfter(5), "c"))
        .isNotEqualTo(Ancestry.of(OLD, "d"));
    assertThat(OLD.encodedBytes()).isEqualTo(Integer.BYTES + 4 * Long.BYTES);
  }

  @Test
  void derivedIdsSurviveARestoreIntoAClusterOfAnotherId() {
    TermHistory restored =
        OLD.afterGap(Gap.RESTORE, 900, 21).with(901, 22).withFounding(22, FOUNDED);

    assertThat(Ancestry.of(Ancestry.withStoredIds(restored, "c"), "d"))
        .isEqualTo(Ancestry.of(restored, "c"))
        .isNotEqualTo(Ancestry.of(restored, "d"));
  }

  @Test
  void eachRestoreAddsAnAncestorWithItsCut() {
    TermHistory once = OLD.afterGap(Gap.RESTORE, 900, 21).with(901, 22);
    TermHistory twice =
        once.afterGap(Gap.RESTORE, 2000, 31).with(2001, 32).withFounding(32, FOUNDED);

    Ancestry ancestry = Ancestry.of(twice, "c");

    assertThat(ancestry.id()).isEqualTo(FOUNDED);
    assertThat(ancestry.ancestors())
        .containsExactly(
            new Ancestor(Ancestry.of(OLD, "c").id(), new TxId(3, 20)),
            new Ancestor(Ancestry.of(once, "c").id(), new TxId(901, 30)))
        .extracting(Ancestor::id)
        .doesNotHaveDuplicates();
  }
}
