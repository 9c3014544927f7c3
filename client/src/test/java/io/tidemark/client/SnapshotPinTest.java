package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.wire.v1.PinReply;
import io.tidemark.wire.v1.PinRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SnapshotPinTest extends ClientFixture {
  @Test
  void thePinThatASlowNodeGrantsAfterAResendIsReleasedAtOnceAndTheOtherAtTheClose()
      throws Exception {
    connect(allNodes());
    n2.close();
    var pinned = CompletableFuture.supplyAsync(() -> client.pin(new TxId(1, 9)));
    Request first = n3.take();
    n3.silent = true;
    n1.reply(takeLater(n1), granted(1));
    Snapshot snapshot = pinned.get();

    n3.silent = false;
    n3.reply(first, granted(3));
    assertThat(n3.take().getPin()).isEqualTo(release(3));

    var closed = CompletableFuture.runAsync(snapshot::close);
    Request last = n1.take();
    assertThat(last.getPin()).isEqualTo(release(1));
    assertThat(closed).isNotDone();
    n1.reply(last, granted(1));
    closed.get();
  }

  private static Reply.Builder granted(long id) {
    return Reply.newBuilder().setPin(PinReply.newBuilder().setPinId(id));
  }

  private static PinRequest release(long id) {
    return PinRequest.newBuilder().setPinId(id).setRelease(true).build();
  }
}
