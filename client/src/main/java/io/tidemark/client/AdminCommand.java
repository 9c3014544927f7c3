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
  TidemarkException verdict(TidemarkException error) {
    return doubt == null ? error : doubt;
  }
}
