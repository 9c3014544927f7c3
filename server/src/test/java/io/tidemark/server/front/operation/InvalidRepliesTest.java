package io.tidemark.server.front.operation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InvalidRepliesTest {
  private long nanos = 100;
  private final InvalidReplies replies = new InvalidReplies(() -> nanos);

  @Test
  void theTimeRunsFromATermsFirstInvalidWriteToItsLastReplyAndStartsAnewWithTheNextTerm() {
    replies.found(3);
    nanos = 110;
    replies.found(3);
    replies.told(3);
    nanos = 150;
    replies.told(3);
    assertThat(replies.count()).isEqualTo(2);
    assertThat(replies.nanos()).isEqualTo(50);

    nanos = 900;
    replies.found(5);
    nanos = 907;
    replies.told(5);
    replies.told(3);
    assertThat(replies.count()).isEqualTo(1);
    assertThat(replies.nanos()).isEqualTo(7);
  }
}
