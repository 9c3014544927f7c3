package io.tidemark.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No kind of answer tells of a commit whose head is not on disk. */
class SavedHeadsTest extends GatewayFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskThatFailsOrHangsWithholdsEveryAnswerUntilItWorks(boolean hangs) throws Exception {
    var mended = new CompletableFuture<Boolean>();
    disk =
        () -> {
          if (hangs ? !mended.join() : !mended.isDone()) {
            throw new IOException("full");
          }
        };
    start(Gateway.ROOM_BYTES, hangs ? Duration.ofMillis(100) : FOR_EVER, FOR_EVER);

    assertThat(answer(PAY, "{}")).contains("UNKNOWN", "its heads").doesNotContain("2.9");
    assertThat(answer("/v1/calls", LIST)).contains("UNKNOWN", "its heads").doesNotContain("2.9");
    for (String read : new String[] {"kv/t/k", "request/a", "app/events", "app/events/page"}) {
      assertThat(answer("/v1/" + read, "")).as(read).contains("UNAVAILABLE", "its heads");
    }
    var usual = nodes;
    nodes =
        _ ->
            CompletableFuture.failedFuture(
                TidemarkException.about(ErrorCode.REQUEST_ID_REUSED, new TxId(2, 9), "taken"));
    assertThat(answer(PAY, "{}")).contains("UNKNOWN", "its heads").doesNotContain("2.9");
    await(() -> !warnings.isEmpty());
    assertThat(warnings).singleElement().asString().contains("not being saved");

    nodes = usual;
    mended.complete(true);
    await(() -> answer(PAY, "{}").contains("Committed"));
  }

  @Test
  void aReadIsAnsweredOnlyAfterASaveThatBeganWithItsHead() throws Exception {
    var saved = new AtomicInteger();
    disk = () -> saved.set(requests.size());
    start();

    for (int read = 1; read <= 100; read++) {
      assertThat(answer("/v1/kv/t/k", "")).contains("value");
      assertThat(saved).hasValue(read);
    }
  }
}
