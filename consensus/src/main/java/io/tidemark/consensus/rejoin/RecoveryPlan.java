package io.tidemark.consensus.rejoin;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.Missing;
import io.tidemark.log.Floor;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a recovery comes to on one member.
 *
 * @param peers the other members that its roll call goes on with
 * @param mayLoseCommits whether a proved commit is lost, or those given up and those with lost
 *     disks make a majority
 * @param lost the proved commits that it gives up
 * @param tail what becomes of the end of the best log
 */
public record RecoveryPlan(
    List<String> peers,
    List<String> givenUp,
    boolean mayLoseCommits,
    List<Missing> lost,
    Tail tail) {
  /**
   * The end of the log that a recovery goes on from.
   *
   * @param proved a head proves it Committed through here
   * @param keptSeqno what follows is kept through here, though it may have been reported Invalid
   * @param last the rest, through here, is dropped, because a head shows that it was undone
   */
  public record Tail(TxId proved, long keptSeqno, TxId last) {
    /** Keeps any log, for the orders that follow the one which has judged the entries. */
    public static final TxId WHATEVER_FOLLOWS = new TxId(Long.MAX_VALUE, 0);

    public boolean isInDoubt() {
      return keptSeqno > proved.seqno();
    }

    /** Which entries are in doubt, in words. */
    public String describeDoubt() {
      return "No head proves what follows %s: sequence numbers %d to %d are in doubt"
          .formatted(proved, proved.seqno() + 1, keptSeqno);
    }

    /** Why the recovery must not go on, if the operator has agreed to keep only so much. */
    public Optional<String> refusal(TxId keep) {
      // A log that ends in another term may have other entries than those that were listed.
      boolean isAgreed = keep.term() == last.term() && keep.seqno() >= last.seqno();
      return isInDoubt() && !isAgreed && !keep.equals(WHATEVER_FOLLOWS)
          ? Optional.of(
              "%s. Each may have been reported Committed or Invalid, and going on commits them all. To accept that, add --keep %s"
                  .formatted(describeDoubt(), last))
          : Optional.empty();
    }
  }

  /**
   * Where a later term is proved to have begun, in the place of a log that ends at {@code last}.
   */
  public static OptionalLong firstRefuted(TxId last, List<Floor> floors) {
    return floors.stream()
        .map(Floor::head)
        .filter(Objects::nonNull)
        .filter(head -> head.id().term() > last.term())
        .mapToLong(Head::termStart)
        .filter(start -> start > 0 && start <= last.seqno())
        .min();
  }
}
