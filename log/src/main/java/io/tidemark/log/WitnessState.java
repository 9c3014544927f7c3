package io.tidemark.log;

import io.tidemark.api.TxId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The most that a confirmed boot has told its peers about its disk.
 *
 * @param committed an ID that it knew to be committed; it may have known of later ones
 * @param peers what it knew of other voters, so that a restart of the process forgets none of it
 */
public record WitnessState(
    long bootId, Vote vote, TxId durable, TxId committed, List<PeerNote> peers) {
  /** Stands in place of a boot that has ended with a {@link CleanStop}, and must never resume. */
  public static final long ENDED = 0;

  /** As many as fit into the witness beside the longest vote. */
  public static final int MAX_PEERS = 10;

  private static final int PEER_BYTES = 4 * Long.BYTES;

  /**
   * One boot of a peer.
   *
   * @param held it has had the commits through this sequence number
   * @param clock its clock showed this no earlier than this machine's showed {@code askedAt}
   */
  public record PeerNote(long boot, long held, long clock, long askedAt) {}

  public WitnessState(long bootId, Vote vote, TxId durable) {
    this(bootId, vote, durable, TxId.ZERO, List.of());
  }

  byte[] encode() {
    byte[] encodedVote = vote.encode();
    var out = ByteBuffer.allocate(5 * Long.BYTES + encodedVote.length + peers.size() * PEER_BYTES);
    out.putLong(bootId).putLong(durable.term()).putLong(durable.seqno());
    out.put(encodedVote).putLong(committed.term()).putLong(committed.seqno());
    for (PeerNote peer : peers) {
      out.putLong(peer.boot()).putLong(peer.held()).putLong(peer.clock()).putLong(peer.askedAt());
    }
    return out.array();
  }

  static WitnessState decode(ByteBuffer in) {
    long bootId = in.getLong();
    var durable = new TxId(in.getLong(), in.getLong());
    Vote vote = Vote.decode(in);
    TxId committed = in.hasRemaining() ? new TxId(in.getLong(), in.getLong()) : TxId.ZERO;
    var peers = new ArrayList<PeerNote>();
    while (in.hasRemaining()) {
      peers.add(new PeerNote(in.getLong(), in.getLong(), in.getLong(), in.getLong()));
    }
    return new WitnessState(bootId, vote, durable, committed, peers);
  }
}
