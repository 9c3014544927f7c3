package io.tidemark.replica.message;

import io.tidemark.api.TxId;
import io.tidemark.wire.v1.Peer;

/**
 * A node's question to the leader, and the answer: Raft's ReadIndex, also used for statuses. The
 * question names no transaction, so one serves every status poll or linearizable read that was
 * waiting when it was sent.
 */
public sealed interface ReadIndex {
  /** Numbers start at random with each boot, so that an old answer fits no new question. */
  record Ask(long number) implements ReadIndex {}

  /** At some moment after the question was sent, the leader of {@code term} stood here. */
  record Vouch(long number, long term, long committedSeqno, long appliedSeqno)
      implements ReadIndex {
    /** The watermark. A leader vouches only once it has committed an entry of its own term. */
    public TxId committed() {
      return new TxId(term, committedSeqno);
    }
  }

  long number();

  default Peer.ReadIndex encode() {
    var out = Peer.ReadIndex.newBuilder().setNumber(number());
    if (this instanceof Vouch vouch) {
      out.setTerm(vouch.term())
          .setCommittedSeqno(vouch.committedSeqno())
          .setAppliedSeqno(vouch.appliedSeqno());
    }
    return out.build();
  }

  static ReadIndex decode(Peer.ReadIndex in) {
    return in.getTerm() == 0
        ? new Ask(in.getNumber())
        : new Vouch(in.getNumber(), in.getTerm(), in.getCommittedSeqno(), in.getAppliedSeqno());
  }
}
