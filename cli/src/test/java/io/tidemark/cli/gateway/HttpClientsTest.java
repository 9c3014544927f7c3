package io.tidemark.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.client.WebClient;
import java.io.IOException;
import java.net.http.HttpClient;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gateway with the habits of real HTTP clients. */
class HttpClientsTest extends GatewayFixture {
  @BeforeEach
  void startGateway() throws IOException {
    start();
  }

  /** The JDK sends its first request over HTTP/1.1, and asks there to change to HTTP/2. */
  @ParameterizedTest
  @ValueSource(strings = {"Müller-17", "MÃ¼ller-17"})
  void anIdThatTheJdksFirstRequestGarblesIsNotPaid(String id) {
    var first = ask(request(PAY, "{}").setHeader("Idempotency-Key", id)).join();

    assertThat(first.body()).contains("BAD_REQUEST", "question mark");
    assertThat(requests).isEmpty();
  }

  @Test
  void norIsOneThatNettyGarblesOverHttp2() {
    String answer =
        WebClient.of("h2c://" + url.getAuthority())
            .blocking()
            .prepare()
            .post(PAY)
            .header("Authorization", "Bearer secret")
            .header("Idempotency-Key", "Łukasz-17")
            .responseTimeout(FOR_EVER)
            .writeTimeout(FOR_EVER)
            .execute()
            .contentUtf8();

    assertThat(answer).contains("BAD_REQUEST", "question mark");
    assertThat(requests).isEmpty();
  }

  @Test
  void aFirstRequestMayExpectToContinue() {
    assertThat(ask(request(PAY, "{}").expectContinue(true)).join().body()).contains("Committed");
  }

  @Test
  void overHttp2ALongUrlIsServedAndALargeBodyHearsItsRefusal() {
    assertThat(ask(request(PAY, "{}")).join().version()).isEqualTo(HttpClient.Version.HTTP_2);
    String key = "%C3%BC".repeat(500);

    assertThat(answer("/v1/scan/t?prefix=%s&from=%s&to=%s".formatted(key, key, key), ""))
        .contains("value");
    for (int i = 0; i < 20; i++) {
      var wrong = request(PAY, " ".repeat(3 << 20)).setHeader("Authorization", "Bearer wrong");
      assertThat(ask(wrong).join().statusCode()).isEqualTo(403);
    }
  }
}
