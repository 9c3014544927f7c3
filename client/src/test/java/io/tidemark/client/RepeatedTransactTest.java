package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.GetReply;
import io.tidemark.wire.v1.ReadPoint;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.Value;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The body of a repeated call throws, perhaps because it has read what the first one wrote. */
class RepeatedTransactTest extends ClientFixture {
  private static final TxId PENDING = TxId.parse("1.5");

  @Test
  void anErrorOfTheStoresOwnTypeHidesNothingEither() throws Exception {
    var repeated =
        repeat(
            _ -> {
              throw TidemarkException.badRequest("insufficient funds");
            });

    Request lookUp = n3.take();
    assertThat(lookUp.hasLookUp()).isTrue();
    n3.answer(lookUp, "1.5", TxStatus.COMMITTED);
    assertThat(failure(repeated)).isEqualTo(ErrorCode.REQUEST_ID_REUSED);
  }

  @Test
  void aFailedAssertionInARepeatHidesNoEarlierOutcome() throws Exception {
    var repeated =
        repeat(
            _ -> {
              throw new AssertionError("insufficient funds");
            });

    n3.answer(n3.take(), "1.5", TxStatus.COMMITTED);
    assertThat(failure(repeated)).isEqualTo(ErrorCode.REQUEST_ID_REUSED);
  }

  @Test
  void theLookUpWaitsUntilWhatTheBodyReadIsFinal() throws Exception {
    var repeated = repeatOnAPendingVersion();

    answerStatus(TxStatus.COMMITTED);
    n3.answer(n3.take(), "1.5", TxStatus.COMMITTED);
    assertThat(failure(repeated)).isEqualTo(ErrorCode.REQUEST_ID_REUSED);
  }

  @Test
  void ifThatIsUndoneTheBodyRunsAgain() throws Exception {
    var _ = repeatOnAPendingVersion();

    answerStatus(TxStatus.INVALID);
    assertThat(n1.take().hasGet()).isTrue();
  }

  private CompletableFuture<Outcome> repeatOnAPendingVersion() throws Exception {
    var repeated = repeat(tx -> tx.put("t", KEY, tx.get("t", KEY).orElseThrow()));
    var point = ReadPoint.newBuilder().setAsOf(Wire.version(PENDING));
    var absent = GetReply.newBuilder().setPoint(point).addValues(Value.getDefaultInstance());
    n3.reply(n3.take(), Reply.newBuilder().setGet(absent));
    return repeated;
  }

  private void answerStatus(TxStatus status) throws InterruptedException {
    Request asked = n3.take();
    assertThat(asked.getTx().getWaitUntilFinal()).isTrue();
    assertThat(Wire.txId(asked.getTx().getTxid())).isEqualTo(PENDING);
    n3.reply(asked, Reply.newBuilder().setTx(TxReply.newBuilder().setStatus(Wire.status(status))));
  }

  private CompletableFuture<Outcome> repeat(Consumer<ClientTransaction> body) throws Exception {
    connect(allNodes());
    return CompletableFuture.supplyAsync(() -> client.transact("ref-1", body));
  }
}
