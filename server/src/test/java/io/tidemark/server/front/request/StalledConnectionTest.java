package io.tidemark.server.front.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.server.front.admission.FairBudget;
import io.tidemark.server.front.admission.ReadingAccount;
import io.tidemark.server.front.admission.ReservedRoom;
import io.tidemark.wire.v1.GetReply;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Value;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a connection may add to its identity's untaken replies. */
class StalledConnectionTest {
  private static final Reply SMALL =
      Reply.newBuilder()
          .setGet(
              GetReply.newBuilder()
                  .addValues(Value.newBuilder().setValue(ByteString.copyFrom(new byte[31_000]))))
          .build();

  private final ReadingAccount reading = new ReadingAccount();
  private final Caller caller =
      new Caller(new Principal("north", Role.MEMBER), "01", Long.MAX_VALUE, reading.account());
  private final FairBudget.Share share = caller.account().replyBytes();
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final Mailbox mailbox = new Mailbox(channel.eventLoop());

  @SuppressWarnings("NullAway") // Nothing here is Pending.
  private final CallContext call =
      new CallContext(caller, mailbox, null, new UntakenReplies(channel, share), true);

  @AfterEach
  void close() {
    reading.close();
  }

  @Test
  void smallRepliesCountWhileTheyWaitForTheLoop() {
    long before = share.held();
    long room = share.room();
    for (int i = 0; i < 8000 && !call.fillsItsShare(); i++) {
      mailbox.offerAnswer(caller, call::countPosted, SMALL, () -> {}, _ -> {});
    }
    assertThat(call.fillsItsShare()).isTrue();
    assertThat(share.held() - before).isBetween(room / 2, room);

    channel.runPendingTasks();
    assertThat(call.fillsItsShare()).isFalse();
    assertThat(share.held()).isEqualTo(before);
  }

  @Test
  void aListIsRefusedWhereItsCallsWouldHoldUpTheLine() {
    call.reserved(ReservedRoom.take(caller.account(), true, 1024));
    call.holdOutput(share.room() - (1 << 20));

    assertThatThrownBy(() -> call.reserveExactly(1024, 256))
        .hasMessageContaining("nothing of it has run");
  }
}
