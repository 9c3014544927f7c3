package io.tidemark.store.txn.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import java.nio.charset.Charset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarkedArgumentsTest {
  record Payment(long amount) {}

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void argumentsWithAByteOrderMarkCanStillBeRead(String charset) {
    Bytes sent = Bytes.wrap("\uFEFF{\"amount\":5}".getBytes(Charset.forName(charset)));

    assertThat(Json.read(QuotedNumbers.mark(sent), Payment.class)).isEqualTo(new Payment(5));
  }
}
