package io.tidemark.server.front.request;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import io.tidemark.api.TidemarkException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestIdHeaderTest {
  private static void check(String name) {
    RequestIdHeader.refuseLookalikes(RequestHeaders.of(HttpMethod.POST, "/", name, "1"), "");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Idempontency-Key",
        "Idemptency-Key",
        "Idenpotency-Key",
        "Idempodency-Key",
        "Idepmotency-Key",
        "Idem-Potency-Key",
        "X-Idepmotency-Key",
        "X-Idempotence-Token"
      })
  void aMisspellingIsRefused(String name) {
    assertThatThrownBy(() -> check(name)).isInstanceOf(TidemarkException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Content-Length", "Accept-Encoding", "Identity-Key", "X-Api-Key", "42"})
  void otherHeadersPass(String name) {
    assertThatCode(() -> check(name)).doesNotThrowAnyException();
  }
}
