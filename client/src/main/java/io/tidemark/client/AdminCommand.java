package io.tidemark.client;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.Request;
import org.jspecify.annotations.Nullable;

/**
 * An administrator's act. Once an attempt may have had an effect, no later refusal says otherwise.
 */
final class AdminCommand extends Query<String> {
  private @Nullable TidemarkException doubt;
  private boolean isUnanswered;

  AdminCommand(Route route, Request.Builder request) {
    super(route, request, (reply, from) -> reply.getAdmin().getMessage());
  }

  @Override
  void failed(TidemarkException error) {
    super.failed(error);
    if (error.code() == ErrorCode.UNKNOWN) {
      doubt = error;
    }
  }

  @Override
  void abandoned() {
    isUnanswered = true;
  }

  @Override
  TidemarkException verdict(TidemarkException error) {
    if (doubt != null) {
      return doubt;
    }
    return isUnanswered || openAttempts > 0
        ? new TidemarkException(
            ErrorCode.UNKNOWN,
            "an attempt got no answer, and may still take effect (%s)"
                .formatted(error.getMessage()))
        : error;
  }
}
