package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeptHeadsTest {
  static final Epoch PRODUCTION = epoch(1);
  private static final HistoryId HISTORY = PRODUCTION.history();
  private static final CarriedHead PAID = head(PRODUCTION, "3.24");
  static final KeptHeads KEPT = KeptHeads.NONE.follow(PRODUCTION, List.of()).with(PAID, List.of());

  @Test
  void aLaterHeadOfTheSameLeaderReplacesAnEarlierOneAndNeverTheReverse() {
    CarriedHead later = head(PRODUCTION, "3.30");
    assertThat(KEPT.with(later, List.of()).with(PAID, List.of()).of(HISTORY))
        .containsExactly(later);
  }

  @Test
  void aHeadOfALaterTermReplacesOnlyWhatItsNodeHasConfirmed() {
    CarriedHead later = head(PRODUCTION, "4.60");
    assertThat(KEPT.with(later, List.of()).of(HISTORY)).containsExactly(PAID, later);
    assertThat(KEPT.with(later, List.of(PAID)).of(HISTORY)).containsExactly(later);
  }

  @Test
  void aSecondElectionOfTheSameTermDoesNotHideTheFirst() {
    var rival = CarriedHead.unsigned(new Head(PRODUCTION, TxId.parse("3.30"), 5, 20, 777));
    assertThat(KEPT.with(rival, List.of()).of(HISTORY)).containsExactly(PAID, rival);
  }

  @Test
  void aHeadVouchesOnlyForTheIdsThatItsTermIssued() {
    assertThat(List.of("3.19", "3.20", "3.24", "3.25", "2.21"))
        .filteredOn(id -> KEPT.showsCommitted(TxId.parse(id)))
        .containsExactly("3.20", "3.24");
  }

  @Test
  void productionsHeadOutlastsAnyNumberOfRehearsals() {
    KeptHeads kept = KEPT;
    for (int i = 2; i < 100; i++) {
      kept = kept.follow(epoch(i), List.of(HISTORY)).with(head(epoch(i), "90.30"), List.of());
    }
    assertThat(kept.of(HISTORY)).containsExactly(PAID);
    assertThat(kept.pins(HISTORY)).isTrue();
    assertThat(kept.toString().lines()).hasSize(2 + 2 * 16);
  }

  @Test
  void oneHistoryKeepsItsEightNewestHeads() {
    KeptHeads kept = KEPT;
    for (int term = 4; term < 50; term++) {
      kept = kept.with(head(PRODUCTION, term + ".30"), List.of());
    }
    assertThat(kept.of(HISTORY)).hasSize(8);
    assertThat(kept.committed()).isEqualTo(TxId.parse("49.30"));
  }

  @Test
  void theCommitsOfTheLast64ReplacedTermsAreRememberedAlsoInTheText() {
    KeptHeads kept = KEPT;
    for (int term = 4; term <= 100; term++) {
      kept = kept.with(head(PRODUCTION, term + ".30"), kept.of(HISTORY));
    }
    KeptHeads saved = KeptHeads.parse(kept.toString());

    assertThat(saved).isEqualTo(kept);
    assertThat(saved.of(HISTORY)).containsExactly(head(PRODUCTION, "100.30"));
    assertThat(List.of("35.30", "36.30", "36.31", "99.20"))
        .filteredOn(id -> saved.showsCommitted(TxId.parse(id)))
        .containsExactly("36.30", "99.20");
  }

  @Test
  void aMergeKeepsWhatAnotherClientSavedMeanwhile() {
    CarriedHead others = head(PRODUCTION, "3.30");
    CarriedHead own = head(PRODUCTION, "4.26");
    KeptHeads merged = KEPT.with(others, List.of()).merge(KEPT, KEPT.with(own, List.of(PAID)));
    assertThat(merged.of(HISTORY)).containsExactly(others, own);
    assertThat(KEPT.merge(KEPT, KEPT.with(own, List.of(PAID))).of(HISTORY)).containsExactly(own);
  }

  @Test
  void theTextReadsBackAndAnyChangeOrCutIsRefused() {
    String text = KEPT.toString();
    assertThat(KeptHeads.parse(text)).isEqualTo(KEPT);
    assertThat(KeptHeads.parse(text.replace("\n", "\r\n"))).isEqualTo(KEPT);
    assertThat(KeptHeads.parse(KeptHeads.NONE.toString())).isEqualTo(KeptHeads.NONE);
    for (int i = 0; i < text.length() - 1; i++) {
      String cut = text.substring(0, i);
      String changed = cut + (char) (text.charAt(i) ^ 1) + text.substring(i + 1);
      assertThatThrownBy(() -> KeptHeads.parse(cut)).isInstanceOf(TidemarkException.class);
      assertThatThrownBy(() -> KeptHeads.parse(changed)).isInstanceOf(TidemarkException.class);
    }
  }

  static Epoch epoch(int history) {
    return new Epoch(new HistoryId("%032x".formatted(history)), 0);
  }

  /** Its term began at sequence number 20. */
  static CarriedHead head(Epoch epoch, String id) {
    TxId parsed = TxId.parse(id);
    return CarriedHead.unsigned(new Head(epoch, parsed, -parsed.seqno(), 20, parsed.term()));
  }
}
