package io.tidemark.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SendWindowTest {
  private static final int PACKET_BYTES = 8000;

  private TcpState kernel = new TcpState(PACKET_BYTES, 1 << 20, 0, false);
  private int questions;
  private final SendWindow window =
      new SendWindow(
          () -> {
            questions++;
            return kernel;
          });

  private boolean trySend(int bytes) {
    boolean fits = window.load(bytes, 0) <= 1;
    if (fits) {
      window.spend(bytes);
    }
    return fits;
  }

  @Test
  void aWindowThatHasJustBeenCutTakesNoFurtherEntry() {
    assertThat(trySend(20_000)).isTrue();

    kernel = new TcpState(PACKET_BYTES, 4 * PACKET_BYTES, 3 * PACKET_BYTES, false);

    assertThat(trySend(20_000)).isFalse();
  }

  @Test
  void smallMessagesShareOneQuestionToTheKernel() {
    for (int i = 0; i < 50; i++) {
      assertThat(trySend(200)).isTrue();
    }

    assertThat(questions).isEqualTo(1);
  }
}
