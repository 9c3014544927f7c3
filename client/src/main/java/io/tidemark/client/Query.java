package io.tidemark.client;

import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import java.util.function.BiFunction;

/** An operation that is safe to repeat, and the same at every attempt. */
class Query<T> extends Operation<T> {
  private final Request.Builder request;
  private final BiFunction<Reply, Link, T> result;

  Query(Route route, Request.Builder request, BiFunction<Reply, Link, T> result) {
    super(route, request.build().getSerializedSize());
    this.request = request;
    this.result = result;
  }

  @Override
  Request.Builder request() {
    return request;
  }

  /** A signed head is to reach all that the client has been told is Committed. */
  @Override
  boolean showsHeadsFirst() {
    return request.hasHead();
  }

  @Override
  T result(Reply reply, Link from) {
    return result.apply(reply, from);
  }
}
