package io.tidemark.server.front.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.server.front.admission.FairBudget;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class UntakenRepliesTest {
  private static final int MIB = 1 << 20;

  private final FairBudget.Share share = new FairBudget(256 * MIB).newShare();
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final UntakenReplies untaken = new UntakenReplies(channel, share);

  UntakenRepliesTest() {
    channel.freezeTime();
    // A socket's limit, so that what it has yet to take can be told at any size.
    channel.config().setWriteBufferHighWaterMark(Integer.MAX_VALUE);
  }

  @Test
  void aConnectionThatTakesNothingIsEndedAfterThirtySeconds() {
    untaken.add(MIB);
    var _ = channel.write(Unpooled.wrappedBuffer(new byte[2 * MIB]));

    pass(28);
    assertThat(channel.isOpen()).isTrue();
    pass(2);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aSlowOneStaysForAsLongAsItTakesAMebibyteInThatTime() {
    untaken.add(50 * MIB);
    for (int i = 0; i < 10; i++) {
      pass(20);
      channel.writeOutbound(Unpooled.wrappedBuffer(new byte[MIB]));
    }
    assertThat(channel.isOpen()).isTrue();

    for (int i = 0; i < 16; i++) {
      channel.writeOutbound(Unpooled.wrappedBuffer(new byte[1000]));
      pass(2);
    }
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void lessIsLeftAloneUnlessItHelpsToFillItsIdentitysShare() {
    untaken.add(MIB / 2);
    pass(100);
    assertThat(channel.isOpen()).isTrue();
    assertThat(untaken.fillTheShare()).isFalse();

    share.take(128 * MIB);
    assertThat(untaken.fillTheShare()).isTrue();
    pass(30);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void anotherConnectionsRepliesPauseNothingHere() {
    new UntakenReplies(new EmbeddedChannel(), share).add(200 * MIB);
    assertThat(untaken.fillTheShare()).isFalse();
  }

  @Test
  void eachStallIsTimedFromItsOwnStart() {
    for (int i = 0; i < 3; i++) {
      untaken.add(MIB);
      pass(20);
      untaken.add(-MIB);
      pass(2);
    }
    assertThat(channel.isOpen()).isTrue();
    assertThat(share.held()).isZero();
  }

  @Test
  void aPauseOfTheNodeIsNotHeldAgainstTheClient() {
    untaken.add(MIB);
    channel.advanceTimeBy(5, TimeUnit.MINUTES);
    channel.runScheduledPendingTasks();
    assertThat(channel.isOpen()).isTrue();
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runScheduledPendingTasks();
    }
  }
}
