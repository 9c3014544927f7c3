package io.tidemark.aeron;

import static org.assertj.core.api.Assertions.assertThat;

import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The peer's state machine does the work that its figures are credited with. */
class LedgerTest {
  private final Ledger ledger = new Ledger(1000, 10);

  private int transfer(long id, int amount) {
    var message = new UnsafeBuffer(new byte[Wire.HEADER + Wire.BODY + 12]);
    message.putByte(Wire.COUNT, (byte) 1);
    message.putShort(Wire.HEADER, (short) (Wire.BODY + 12));
    message.putByte(Wire.HEADER + Wire.KIND, Wire.TRANSFER);
    message.putLong(Wire.HEADER + Wire.ID, id);
    message.putInt(Wire.HEADER + Wire.BODY, 1);
    message.putInt(Wire.HEADER + Wire.BODY + 4, 2);
    message.putInt(Wire.HEADER + Wire.BODY + 8, amount);
    var reply = new UnsafeBuffer(new byte[Wire.HEADER + 1]);
    ledger.apply(message, 0, reply);
    return reply.getByte(Wire.HEADER);
  }

  @Test
  void aRequestTakesEffectOnceAndCannotOverdraw() {
    assertThat(transfer(1, 600_000_000)).isEqualTo(Wire.DONE);
    assertThat(transfer(1, 600_000_000)).isEqualTo(Wire.DONE | Wire.DUPLICATE);
    assertThat(transfer(2, 600_000_000)).isEqualTo(Wire.DECLINED);
    assertThat(transfer(3, 400_000_000)).isEqualTo(Wire.DONE);
    assertThat(ledger.check(0)).startsWith("applied=3 conserved=true overdrawn=0 ");
  }
}
