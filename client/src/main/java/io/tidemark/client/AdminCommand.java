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

  /** A node keeps that until it has a majority, even after the caller has given up. */
  private boolean hasSentTakeOver;

  AdminCommand(Route route, Request.Builder request) {
    super(route, request, (reply, from) -> reply.getAdmin().getMessage());
  }

  @Override
  Request.Builder request() {
    hasSentTakeOver = super.request().hasArchiveTakeOver();
    return super.request();
  }

  @Override
  void failed(TidemarkException error) {
    super.failed(error);
    if (error.code() == ErrorCode.UNKNOWN) {
      doubt = error;
    }
  }

  @Override
  TidemarkException verdict(TidemarkException error) {
    if (doubt == null && hasSentTakeOver && error.code() == ErrorCode.UNAVAILABLE) {
      return new TidemarkException(
          ErrorCode.UNKNOWN, "the take-over may still happen: " + error.getMessage());
    }
    return doubt == null ? error : doubt;
  }
}
