package io.tidemark.replica.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.log.TermHistory;
import io.tidemark.log.TermHistory.Gap;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a node says of IDs around a restore to 3.20, and a later recovery at 900.25. */
class LostIdsTest {
  private static final TermHistory TERMS =
      TermHistory.EMPTY
          .with(1, 1)
          .with(3, 11)
          .afterGap(Gap.RESTORE, 900, 21)
          .afterGap(Gap.RECOVERY, 2000, 26)
          .with(2002, 31);

  private final ReplicaStatus replicaStatus = replicaStatus(TERMS, new TxId(2002, 40));

  private static ReplicaStatus replicaStatus(TermHistory terms, TxId committed) {
    return new ReplicaStatus(
        committed.term(), "a", false, true, committed, committed, terms, committed, 0);
  }

  @Test
  void idsUpToAnEarlierReleasesRestoreKeepTheirStatus() {
    for (String id : List.of("1.3", "1.10", "3.20", "900.25")) {
      assertThat(replicaStatus.status(TxId.parse(id))).isEqualTo(TxStatus.COMMITTED);
    }
    for (String id : List.of("1.11", "1.500", "2.11", "2000.31", "2001.31")) {
      assertThat(replicaStatus.status(TxId.parse(id))).isEqualTo(TxStatus.INVALID);
    }
  }

  @Test
  void onlyTheLogsOwnIdsLeadToItsLaterVersions() {
    TxId newest = TxId.parse("2002.40");
    assertThat(Stream.of("1.10", "3.20", "900.25", "1.11", "3.21", "900.26", "2002.41"))
        .map(id -> replicaStatus.leadsTo(TxId.parse(id), newest))
        .containsExactly(true, true, true, false, false, false, false);
    assertThat(replicaStatus.leadsTo(TxId.parse("1.10"), TxId.parse("3.21"))).isFalse();
  }

  @Test
  void laterIdsAreLostOnEveryPathAndNeverInvalid() {
    for (String text : List.of("3.21", "3.5000", "4.15", "899.22", "900.26", "1999.27")) {
      TxId id = TxId.parse(text);
      assertThat(replicaStatus.finalStatus(id)).isNull();
      assertThatThrownBy(() -> replicaStatus.status(id)).hasMessageContaining("was lost");
      assertThatThrownBy(() -> replicaStatus.vouch(id, 0)).hasMessageContaining("was lost");
      for (Watches.Until until : Watches.Until.values()) {
        assertThat(
                new Watches()
                    .watch(id, until, replicaStatus, 0, Watches.NO_DEADLINE)
                    .exceptionNow())
            .hasMessageContaining("was lost");
      }
    }
  }

  /** A node committed 1.11, was set back, and went on in term 3. That side was then restored. */
  @Test
  void idsFromBeforeABackupWithoutTermsGetAnErrorThatClaimsNoLoss() {
    var restored = replicaStatus(TermHistory.EMPTY.afterGap(Gap.RESTORE, 900, 1), new TxId(900, 9));
    assertThat(restored.finalStatus(new TxId(1, 3))).isNull();
    assertThatThrownBy(() -> restored.vouch(new TxId(1, 3), 0))
        .hasMessageContaining("before a restore");
  }

  @Test
  void gapsSurviveEncodingAndLeaveWithTheirTerm() {
    var bytes = ByteBuffer.allocate(TERMS.encodedBytes());
    TERMS.encode(bytes);
    assertThat(TermHistory.decode(bytes.flip())).isEqualTo(TERMS);
    assertThat(TERMS.incarnation()).isEqualTo(new TxId(900, 21));
    assertThat(TERMS.truncateAfter(20).incarnation()).isEqualTo(TxId.ZERO);
  }

  @Test
  void aRecoveryReachesBackOverTheTermsThatWereNotKnownToHaveCommitted() {
    TermHistory terms = TERMS.with(2005, 41).with(2006, 42).afterRecovery(4000, 43, 2002);
    var bytes = ByteBuffer.allocate(terms.encodedBytes());
    terms.encode(bytes);
    TermHistory stored = TermHistory.decode(bytes.flip());

    assertThat(stored).isEqualTo(terms);
    for (String id : List.of("2002.41", "2003.41", "2005.42", "2006.43")) {
      assertThat(stored.isLost(TxId.parse(id))).as(id).isTrue();
    }
    for (String id : List.of("2001.31", "2002.40", "2005.41", "2006.42")) {
      assertThat(stored.isLost(TxId.parse(id))).as(id).isFalse();
    }
    assertThat(stored.truncateAfter(42).isLost(TxId.parse("2002.41"))).isFalse();
  }

  /** The kept side went back to 1.2, and on from 2.3. The other side had committed 1.3. */
  @Test
  void aRestoreCallsNoOldIdInvalidSinceAForkMayHaveGoneUnnoticed() {
    TermHistory kept = TermHistory.EMPTY.with(1, 1).with(2, 3).with(4, 6);
    TermHistory terms = kept.afterRestore(900, 8).with(901, 9);
    var restored = replicaStatus(terms, new TxId(901, 12));

    for (String id : List.of("1.3", "1.500", "2.2", "2.6", "3.4", "4.5", "4.8")) {
      assertThatThrownBy(() -> restored.status(TxId.parse(id)), id)
          .hasMessageContaining("was lost");
    }
    for (String id : List.of("1.2", "2.3", "4.7")) {
      assertThat(restored.status(TxId.parse(id))).isEqualTo(TxStatus.COMMITTED);
    }
    assertThat(restored.status(new TxId(900, 9))).isEqualTo(TxStatus.INVALID);
  }

  @Test
  void aCursorIsToldToRetryOnlyWhileItsIdCanStillArrive() {
    assertThat(List.of("3.21", "900.26", "2001.31", "2002.40", "2002.41", "2003.9"))
        .map(id -> TidemarkException.about(ErrorCode.UNAVAILABLE, TxId.parse(id), "not here yet"))
        .map(error -> replicaStatus.finalForm(error).code().name())
        .containsExactly(
            "LOST", "LOST", "ROLLED_BACK", "UNAVAILABLE", "UNAVAILABLE", "UNAVAILABLE");
  }
}
