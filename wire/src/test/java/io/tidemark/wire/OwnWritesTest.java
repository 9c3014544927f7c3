package io.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OwnWritesTest {
  private static final TxId FIRST = new TxId(1, 5);
  private static final TxId SECOND = new TxId(1, 7);
  private static final TxId NEXT_TERM = new TxId(2, 9);

  private final OwnWrites own = new OwnWrites();

  @BeforeEach
  void write() {
    List.of(FIRST, SECOND).forEach(own::pending);
  }

  @Test
  void oneNoticeNamesTheFirstLossOfATermAndCoversTheRest() {
    List.of(SECOND, FIRST).forEach(own::invalid);
    assertThat(own.notice().version()).contains(FIRST);

    own.noticeGiven(FIRST);
    assertThat(own.notice()).isNull();
  }

  @Test
  void eachTermThatLosesWritesHasItsOwnNotice() {
    own.pending(NEXT_TERM);
    List.of(FIRST, SECOND, NEXT_TERM).forEach(own::invalid);
    own.noticeGiven(FIRST);
    assertThat(own.notice().version()).contains(NEXT_TERM);
  }

  @Test
  void newsOfOneLossSaysNothingOfAnother() {
    List.of(FIRST, SECOND).forEach(own::invalid);
    own.toldInvalid(SECOND);
    own.noticeGiven(SECOND);
    assertThat(own.notice().version()).contains(FIRST);
  }

  @Test
  void aCallerWhoKnowsOfItsOnlyLossIsOwedNothing() {
    own.committed(FIRST);
    own.invalid(SECOND);
    own.toldInvalid(SECOND);
    assertThat(own.notice()).isNull();
  }

  @Test
  void aVersionOfALaterTermIsShownOnlyIfItIsKnownToIncludeTheWrites() {
    assertThatThrownBy(() -> own.requireSettledBefore(NEXT_TERM, FIRST))
        .hasMessageContaining("not known yet");
    own.requireSettledBefore(NEXT_TERM, SECOND);
    own.committed(SECOND);
    own.requireSettledBefore(NEXT_TERM, TxId.ZERO);
  }
}
