package io.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.v1.Failure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WireTest {
  @ParameterizedTest
  @EnumSource(ErrorCode.class)
  void anErrorKeepsItsCodeAdviceAndVersion(ErrorCode code) {
    var sent = new TidemarkException(code, "why", Duration.ofMillis(40), new TxId(2, 451));

    Failure failure = Wire.failure(sent);
    TidemarkException received = Wire.exception(failure);

    assertThat(failure.getOutcomeUnknown()).isEqualTo(code == ErrorCode.UNKNOWN);
    assertThat(received.code()).isEqualTo(code);
    assertThat(received.retryAfter()).isEqualTo(Duration.ofMillis(40));
    assertThat(received.version()).contains(new TxId(2, 451));
  }

  @Test
  void onlyAnArrayThatHoldsNothingElseIsShared() {
    ByteString whole = ByteString.copyFromUtf8("a".repeat(100) + "b".repeat(100));

    assertThat(Wire.shared(whole).array()).isSameAs(Wire.shared(whole).array());
    for (ByteString bytes :
        List.of(whole, whole.substring(0, 100), whole.concat(whole), ByteString.EMPTY)) {
      assertThat(Wire.shared(bytes).array()).isEqualTo(bytes.toByteArray());
    }
  }

  @Test
  void aCodeFromANewerServerNeverTurnsUnknownIntoRefused() {
    var failure = Failure.newBuilder().setCode("NEW").setOutcomeUnknown(true).build();

    assertThat(Wire.exception(failure).code()).isEqualTo(ErrorCode.UNKNOWN);
  }

  @Test
  void anEmptyRangeDoesNotBecomeTheWholeTable() {
    KeyRange received = Wire.range(Wire.range("t", new KeyRange(Bytes.EMPTY, Bytes.EMPTY)));

    assertThat(received.contains(Bytes.EMPTY)).isFalse();
    assertThat(received.contains(Bytes.utf8("a"))).isFalse();
    assertThat(Wire.range(Wire.range("t", KeyRange.ALL))).isEqualTo(KeyRange.ALL);
  }
}
