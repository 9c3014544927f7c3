package io.tidemark.server.front.request;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.log.DamagedLogException;
import io.tidemark.store.engine.EngineException;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Reply;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns whatever went wrong into what the client is told. */
public final class ClientErrors {
  private static final Logger LOG = LoggerFactory.getLogger(ClientErrors.class);

  private ClientErrors() {}

  public static Reply reply(long tag, Throwable thrown) {
    return Reply.newBuilder().setTag(tag).setFailure(Wire.failure(explain(thrown))).build();
  }

  /** An unexpected exception is logged, not shown, as its text may hold another member's data. */
  public static TidemarkException explain(Throwable thrown) {
    return switch (thrown) {
      case TidemarkException error -> error;
      case CompletionException wrapper when wrapper.getCause() != null ->
          explain(wrapper.getCause());
      case TimeoutException _ ->
          TidemarkException.unavailable("this node has no answer in time; ask another");
      case EngineException _, DamagedLogException _ -> {
        LOG.warn("A read failed: {}", thrown.getMessage());
        yield TidemarkException.unavailable("this node could not read its disk; ask another");
      }
      default -> {
        LOG.error("A request failed unexpectedly", thrown);
        yield new TidemarkException(ErrorCode.UNKNOWN, "internal error; see this node's log");
      }
    };
  }
}
