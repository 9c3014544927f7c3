package io.tidemark.server.front.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Failure;
import java.net.URLEncoder;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrpcErrorsTest {
  @ParameterizedTest
  @ValueSource(strings = {"%", "é", "円", "💶"})
  void aLongMessageFitsTheTrailersThatClientsTake(String letter) {
    StatusRuntimeException error = refusal("no field " + letter.repeat(3000));

    String message = requireNonNull(error.getStatus().getDescription());
    Failure failure = requireNonNull(requireNonNull(error.getTrailers()).get(Wire.FAILURE_TRAILER));
    assertThat(
            URLEncoder.encode(message, UTF_8).length()
                + Base64.getEncoder().encode(failure.toByteArray()).length)
        .isLessThan(7000);
    assertThat(message).startsWith("no field ").endsWith(letter + "...");
    assertThat(error.getStatus().getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
  }

  @Test
  void aMessageThatFitsTheTrailersIsWhole() {
    String message = "x".repeat(1500);

    assertThat(refusal(message).getStatus().getDescription()).isEqualTo(message);
  }

  private static StatusRuntimeException refusal(String message) {
    return GrpcErrors.exception(Wire.failure(TidemarkException.badRequest(message)));
  }
}
