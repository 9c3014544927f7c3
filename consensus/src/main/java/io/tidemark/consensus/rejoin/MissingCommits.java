package io.tidemark.consensus.rejoin;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.Missing;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.log.Floor;
import io.tidemark.log.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The proved commits that the logs of a roll call lack, and who holds them.
 *
 * @param floors those that bind the logs, oldest first
 * @param dropped an archived commit that every log lacks, since a recovery did not see it
 */
public record MissingCommits(Roll roll, List<Floor> floors, @Nullable TxId dropped) {
  /** What even the best log lacks. */
  public List<Missing> inBest() {
    return describe(roll.best()::lacks);
  }

  /** What a majority of confirmed voters lacks. In a sound cluster that is nothing. */
  public List<Missing> inConfirmedMajority() {
    return describe(floor -> roll.mostSay(report -> report.confirmed() && report.lacks(floor)));
  }

  /** The ends of the branches of a fork. */
  public List<Missing> inAny() {
    return describe(
        floor -> floor.forked() || roll.answers().stream().anyMatch(r -> r.lacks(floor)));
  }

  /** Throws unless the operator has named every proved commit that a recovery would lose. */
  public void requireNamed(List<TxId> named) {
    if (inBest().stream().anyMatch(missing -> !isNamed(missing.id(), named))) {
      throw new IllegalArgumentException(
          ("going on from the log of %s would lose the Committed writes through %s. To accept that, add"
                  + " %s")
              .formatted(
                  roll.best().from().member(),
                  Missing.describe(inBest()),
                  Missing.option(inBest())));
    }
  }

  public static boolean isArchived(Floor floor) {
    return floor.holder().equals(Floor.ARCHIVE);
  }

  /** Naming a commit also gives up the earlier ones of its term. */
  public static boolean isNamed(TxId id, List<TxId> named) {
    return named.stream().anyMatch(name -> name.term() == id.term() && name.seqno() >= id.seqno());
  }

  /**
   * What a recovery would do with the end of the best log.
   *
   * @param committed the caller's own watermark
   * @param known includes the floors that a half-done recovery has given up. One of the log's last
   *     term still proves its entries, while the log may have gone on without an earlier one
   */
  public RecoveryPlan.Tail tail(TxId committed, List<Floor> known) {
    Report best = roll.best();
    Stream<Floor> ofLastTerm =
        known.stream().filter(floor -> floor.id().term() == best.last().term());
    TxId proved =
        Stream.concat(
                Stream.concat(floors.stream(), ofLastTerm)
                    .filter(floor -> !best.lacks(floor))
                    .map(Floor::id),
                Stream.concat(
                        Stream.ofNullable(best.proofs().head()).map(Head::id), Stream.of(committed))
                    .filter(id -> id.compareTo(best.last()) <= 0))
            .max(TxId::compareTo)
            .orElse(TxId.ZERO);
    long last = best.last().seqno();
    long kept = RecoveryPlan.firstRefuted(best.last(), floors).orElse(last + 1) - 1;
    return new RecoveryPlan.Tail(proved, kept < proved.seqno() ? last : kept, best.last());
  }

  /** The last of these floors in each term. */
  private List<Missing> describe(Predicate<Floor> isMissing) {
    var lastOfTerms = new ArrayList<Floor>();
    for (Floor floor : floors.reversed()) {
      if (isMissing.test(floor) && lastOfTerms.stream().noneMatch(floor::sharesTermWith)) {
        lastOfTerms.addFirst(floor);
      }
    }
    return Stream.concat(
            Stream.ofNullable(dropped)
                .map(id -> new Missing(id, List.of(Floor.ARCHIVE), List.of())),
            lastOfTerms.stream().map(this::locate))
        .distinct()
        .toList();
  }

  private Missing locate(Floor floor) {
    List<String> holders = holdersOf(floor);
    List<NodeId> possible = holders.isEmpty() ? roll.absent() : List.of();
    return new Missing(floor.id(), holders, possible.stream().map(NodeId::name).toList());
  }

  /**
   * Those that have held it, and those that answer; but none whose answer shows that it does not.
   */
  private List<String> holdersOf(Floor floor) {
    var names = new TreeSet<String>();
    floors.stream()
        .filter(other -> other.id().equals(floor.id()) && !other.holder().isEmpty())
        .filter(other -> floor.head() == null || other.sharesTermWith(floor))
        .forEach(other -> names.add(other.holder()));
    for (Report report : roll.answers()) {
      if (report.lacks(floor)) {
        names.remove(report.from().member());
      } else if (report.last().term() == floor.id().term()) {
        names.add(report.from().member());
      }
    }
    return List.copyOf(names);
  }
}
