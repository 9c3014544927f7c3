package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;

/**
 * One of an application's {@link Events}.
 *
 * @param txid its transaction, which is Committed and may have made other events too
 * @param cursor resumes just after this event. Store it with whatever the event causes
 * @param json the whole event, as HTTPS gives it
 */
public record Event(String type, TxId txid, String cursor, Bytes json) {
  static Event of(io.tidemark.wire.v1.Event sent) {
    return new Event(
        sent.getType(), Wire.txId(sent.getTxid()), sent.getCursor(), Wire.bytes(sent.getJson()));
  }

  /** Binds the event to a record, and skips the fields that the record lacks. */
  public <T> T as(Class<T> record) {
    return Json.readKnown(json, record);
  }
}
