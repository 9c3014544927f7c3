package io.tidemark.replica.lead;

import io.tidemark.store.data.ByteSlice;
import java.util.List;

/**
 * A batch of writes that a {@link io.tidemark.replica.propose.Proposer} offers to the leader of one
 * term. The term, the boot and the number name it, so it may be sent any number of times and is
 * sequenced at most once.
 *
 * <p>A proposal without writes is a question. It asks for the answers to the proposal with that
 * number again, or with the number zero only for credit and the watermark.
 *
 * @param boot drawn at random when the proposer starts
 * @param number counts the boot's proposals from one, through all terms
 * @param oldest the proposer has finished with every lower number, so the leader may forget them
 * @param confirmed the serial of a message with {@link LargeAnswers} that has arrived, or zero
 * @param urgent whether somebody waits for the IDs themselves, and not only for their commit
 * @param count how many writes it holds
 * @param flat the writes as they cross a link, in the encoding of {@link
 *     io.tidemark.store.txn.execute.WriteCodec}. Empty in the leader's own proposals
 * @param slots the leader's own runs. Empty in another node's proposals
 */
public record Proposal(
    long term,
    long boot,
    long number,
    long oldest,
    long confirmed,
    boolean urgent,
    int count,
    ByteSlice flat,
    List<Slot> slots) {

  /**
   * How long a leader that is in touch may take over a write. It bounds how long the leader must
   * remember a proposal.
   */
  public static final long LONGEST_OFFER_NANOS = 30_000_000_000L;

  public static Proposal question(long term, long boot, long number, long oldest) {
    return new Proposal(term, boot, number, oldest, 0, true, 0, new ByteSlice(), List.of());
  }

  public static Proposal confirmation(long term, long boot, long oldest, long serial) {
    return new Proposal(term, boot, 0, oldest, serial, true, 0, new ByteSlice(), List.of());
  }

  @Override
  public String toString() {
    return "Proposal[term=%d, number=%d, oldest=%d, count=%d]"
        .formatted(term, number, oldest, count);
  }
}
