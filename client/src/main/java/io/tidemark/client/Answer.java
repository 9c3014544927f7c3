package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.QueryReply;

/**
 * What a query answered.
 *
 * @param json its result, which is empty if it has none, or the reason that it declined
 * @param asOf the version that it read
 * @param committed whether the node knew that version to be committed
 */
public record Answer(Bytes json, boolean declined, TxId asOf, boolean committed) {
  static Answer of(QueryReply reply) {
    return new Answer(
        Wire.bytes(reply.getResult()),
        reply.getDeclined(),
        Wire.txId(reply.getPoint().getAsOf()),
        reply.getPoint().getCommitted());
  }

  /**
   * The result, bound to a type.
   *
   * @throws IllegalStateException if the query declined
   */
  public <T> T result(Class<T> type) {
    if (declined) {
      throw new IllegalStateException("the query answered " + json.asUtf8());
    }
    return Json.read(json, type);
  }
}
