package io.tidemark.server.front.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.tidemark.api.Limits;
import io.tidemark.server.front.admission.Footprint;
import io.tidemark.server.front.admission.IdentityBudget;
import io.tidemark.server.front.admission.ReadingAccount;
import io.tidemark.server.front.admission.ReservedRoom;
import io.tidemark.wire.v1.Commit;
import io.tidemark.wire.v1.Request;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BodyWeightTest {
  @AutoClose private final ReadingAccount reading = new ReadingAccount();
  private final IdentityBudget account = reading.account();

  @Test
  void commasAreCountedAmongAllOtherBytes() {
    var random = new SplittableRandom(1);
    for (int length = 0; length < 3000; length++) {
      byte[] text = new byte[length];
      random.nextBytes(text);
      assertThat(BodyWeight.commas(ByteBuffer.wrap(text)))
          .isEqualTo(Collections.frequency(Bytes.asList(text), (byte) ','));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/commit", "/v1/%63ommit?wait=pending"})
  void whatIsReservedCoversTheParsedTransaction(String target) {
    String body = list("reads", "{\"table\":\"t\",\"key\":\"aw==\"}", 5000);
    Request.Builder parsed = Request.newBuilder();
    parsed
        .getWriteBuilder()
        .setCommit(JsonInput.read(ByteString.copyFromUtf8(body), Commit.newBuilder()));

    ReservedRoom room = reserve(target, body);

    assertThat(room.covers(account.writeBytes(), Footprint.of(parsed.build(), account))).isTrue();
  }

  @Test
  void theWidestTransactionFitsTheSmallestNodeOnceAndIsRefusedUnreadBeyondThat() {
    String body = list("mutations", "{this, is, not, JSON}", 2 * Limits.TRANSACTION_KEYS);
    ReservedRoom first = reserve("/v1/commit", body);

    assertThatThrownBy(() -> reserve("/v1/commit", body)).hasMessageContaining("no room");
    first.release();
    assertThat(account.writeBytes().held()).isZero();
  }

  @Test
  void aListReservesForItsCallsHoweverShortTheyAre() {
    var _ = reserve("/v1/calls", list("calls", "7", 1000));
    assertThat(account.writeBytes().held()).isGreaterThan(1000 * 1024);
  }

  private ReservedRoom reserve(String target, String body) {
    return Objects.requireNonNull(
        BodyWeight.reserve(target, ByteBuffer.wrap(body.getBytes(UTF_8)), account));
  }

  private static String list(String field, String element, int count) {
    return "{\"%s\":[%s]}".formatted(field, String.join(",", Collections.nCopies(count, element)));
  }
}
