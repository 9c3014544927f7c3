package io.tidemark.client;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import java.util.function.Function;

/** A read in a view. Each attempt asks the node to include the client's own writes. */
final class ReadOperation<T> extends Operation<T> {
  private final View view;
  private final OwnWrites ownWrites;
  private final Runnable onOwnWriteUndone;
  private final Function<ReadOptions, Request.Builder> request;
  private final Function<Reply, T> result;

  ReadOperation(
      Route route,
      int bytes,
      View view,
      OwnWrites ownWrites,
      Runnable onOwnWriteUndone,
      Function<ReadOptions, Request.Builder> request,
      Function<Reply, T> result) {
    super(route, bytes);
    this.view = view;
    this.ownWrites = ownWrites;
    this.onOwnWriteUndone = onOwnWriteUndone;
    this.request = request;
    this.result = result;
  }

  @Override
  Request.Builder request() {
    return request.apply(ownWrites.include(view.options()));
  }

  @Override
  T result(Reply reply, Link from) {
    ownWrites.requireNoStepBack(view.options());
    return result.apply(reply);
  }

  @Override
  void failed(TidemarkException error) {
    super.failed(error);
    if (error.code() == ErrorCode.ROLLED_BACK
        && error.version().filter(ownWrites::reportedInvalid).isPresent()) {
      onOwnWriteUndone.run();
    }
  }
}
