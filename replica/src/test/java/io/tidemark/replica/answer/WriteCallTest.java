package io.tidemark.replica.answer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import io.tidemark.wire.v1.Call;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a client hears of each way in which its write can end. */
class WriteCallTest implements WriteCall.Listener {
  private static final Outcome.Applied PAID =
      new Outcome.Applied(new TxId(1, 5), new Result.Returned(Bytes.utf8("42")), false);
  private static final TidemarkException UNKNOWN =
      new TidemarkException(ErrorCode.UNKNOWN, "ask another node");

  private record Bank(Principal principal, String serial) implements CertifiedCaller {}

  private final List<String> heard = new ArrayList<>();

  @Test
  void aPendingWriteIsNotedForReadsBeforeItsReplyAndLaterGetsOnlyItsStatus() {
    WriteCall call = call(false);
    call.tellPending(PAID);
    call.tellSettled(PAID, TxStatus.INVALID);

    assertThat(heard).containsExactly("noted 1.5", "STATUS_PENDING [42]", "final STATUS_INVALID");
  }

  @Test
  void aPendingWriteThatItsClientFollowsIsNotNotedForReads() {
    call(true).tellPending(PAID);

    assertThat(heard).containsExactly("STATUS_PENDING [42]");
  }

  @Test
  void theResultOfAnInvalidWriteIsNeverShown() {
    call(false).tellSettled(PAID, TxStatus.COMMITTED);
    call(false).tellSettled(PAID, TxStatus.INVALID);

    assertThat(heard).containsExactly("STATUS_COMMITTED [42]", "STATUS_INVALID []");
  }

  @Test
  void aFailureAfterAPendingReplyIsNoSecondReply() {
    WriteCall call = call(true);
    call.tellPending(PAID);
    call.tellFailed(UNKNOWN);

    assertThat(heard).containsExactly("STATUS_PENDING [42]", "cannot settle");
  }

  private WriteCall call(boolean untracked) {
    var write =
        WriteRequest.newBuilder()
            .setCall(Call.newBuilder().setProcedure("pay"))
            .setUntracked(untracked);
    var north = new Bank(new Principal("north", Role.MEMBER), "01");
    return new WriteCall(north, 7, write.build(), this);
  }

  @Override
  public void reply(Reply reply) {
    assertThat(reply.getTag()).isEqualTo(7);
    var write = reply.getWrite();
    heard.add("%s [%s]".formatted(write.getStatus(), write.getResult().toStringUtf8()));
  }

  @Override
  public void answeredPending(TxId id) {
    heard.add("noted " + id);
  }

  @Override
  public void settled(TxReply status) {
    heard.add("final " + status.getStatus());
  }

  @Override
  public void cannotSettle(TidemarkException reason) {
    heard.add("cannot settle");
  }
}
