package io.tidemark.log;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import java.nio.ByteBuffer;

/** A head as the vote file and the logbook store it. It begins with its ID. */
final class StoredHead {
  static final int ID_BYTES = 2 * Long.BYTES;
  static final int BYTES = ID_BYTES + HistoryId.BYTES + 4 * Long.BYTES;

  private StoredHead() {}

  static ByteBuffer putId(ByteBuffer out, TxId id) {
    return out.putLong(id.term()).putLong(id.seqno());
  }

  static TxId getId(ByteBuffer in) {
    return new TxId(in.getLong(), in.getLong());
  }

  static ByteBuffer put(ByteBuffer out, Head head) {
    putId(out, head.id()).put(head.epoch().history().bytes()).putLong(head.epoch().firstTerm());
    return out.putLong(head.logHash()).putLong(head.termStart()).putLong(head.termHash());
  }

  static Head get(ByteBuffer in) {
    TxId id = getId(in);
    byte[] history = new byte[HistoryId.BYTES];
    in.get(history);
    var epoch = new Epoch(HistoryId.of(history), in.getLong());
    return new Head(epoch, id, in.getLong(), in.getLong(), in.getLong());
  }
}
