package io.tidemark.log;

import io.tidemark.api.TxId;
import java.nio.ByteBuffer;

/**
 * The most that a confirmed boot has told its peers about its disk.
 *
 * @param committed an ID that it knew to be committed; it may have known of later ones
 */
public record WitnessState(long bootId, Vote vote, TxId durable, TxId committed) {
  /** Stands in place of a boot that has ended with a {@link CleanStop}, and must never resume. */
  public static final long ENDED = 0;

  public WitnessState(long bootId, Vote vote, TxId durable) {
    this(bootId, vote, durable, TxId.ZERO);
  }

  byte[] encode() {
    byte[] encodedVote = vote.encode();
    var out = ByteBuffer.allocate(5 * Long.BYTES + encodedVote.length);
    out.putLong(bootId).putLong(durable.term()).putLong(durable.seqno());
    return out.put(encodedVote).putLong(committed.term()).putLong(committed.seqno()).array();
  }

  static WitnessState decode(ByteBuffer in) {
    long bootId = in.getLong();
    var durable = new TxId(in.getLong(), in.getLong());
    Vote vote = Vote.decode(in);
    TxId committed = in.hasRemaining() ? new TxId(in.getLong(), in.getLong()) : TxId.ZERO;
    return new WitnessState(bootId, vote, durable, committed);
  }
}
