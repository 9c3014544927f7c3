package io.tidemark.server.archive;

import com.google.common.collect.Comparators;
import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.server.transfer.Restoration.Point;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges what a restore to one point would drop or bring back, by all that is known of the old
 * cluster. Backups and archives pass the same gate, and {@link #judge} has no input or output.
 *
 * @param lost the latest known commit that the restored history lacks
 * @param revived a recovery or take-over that gave up the restored point
 */
record RestoreGate(@Nullable Evidence lost, @Nullable Break revived) {
  /**
   * A recovery or a take-over. If its cluster has run, clients may have been told that what came
   * after its cut is lost.
   *
   * @param term the first term after it
   * @param cut the last ID that it kept, or null if the source does not know
   * @param hasRun false if the source alone does not show that
   */
  record Break(String source, String kind, long term, @Nullable TxId cut, boolean hasRun) {}

  /**
   * What one archive, or the folder, knows.
   *
   * @param takeOvers the first terms of the restores that have succeeded this place's history. A
   *     rehearsal records one too, in an archive of its own
   * @param declared those that an operator ordered, which succeed the history of every place
   */
  record Evidence(
      String source, TxId lastCommit, List<Break> breaks, Set<Long> takeOvers, Set<Long> declared) {
    static Evidence in(Archive place, String source) throws IOException {
      ArchiveIdentity identity = ArchiveIdentity.read(place);
      var succession = new Succession(place, identity);
      Epochs epochs = Epochs.of(identity);
      List<Break> breaks = new ArrayList<>();
      TxId last = TxId.ZERO;
      for (long number : place.incarnations()) {
        Archive part = succession.lastPartOf(epochs.incarnationOf(number));
        Optional<LogChunk> chunk = part.lastReadableChunk();
        LogReach.Proof proof = LogReach.provedIn(part);
        Optional<LogPosition> known = chunk.map(LogChunk::position).or(proof::announced);
        if (known.filter(end -> end.terms().isRehearsal()).isEmpty()) {
          TxId kept = epochs.thatBegan(part.incarnation()).map(Epochs.Recovery::cut).orElse(last);
          last = Comparators.max(last, chunk.map(LogChunk::end).orElse(kept));
          last = Comparators.max(last, proof.lastCommit());
          chunk.flatMap(end -> restoreIn(end.terms(), source)).ifPresent(breaks::add);
        }
      }
      for (Epochs.Recovery recovery : epochs.recoveries()) {
        breaks.add(new Break(source, "recovery", recovery.term(), recovery.cut(), true));
      }
      Set<Long> takeOvers = new HashSet<>();
      Set<Long> declared = new HashSet<>();
      for (Succession.TakeOver each : succession.takeOvers()) {
        takeOvers.add(each.firstTerm());
        if (identity.first(ArchiveIdentity.Kind.DECLARED, each.incarnation()).isPresent()) {
          declared.add(each.firstTerm());
        }
        // A restore can be redone only until its cluster has started.
        boolean hasRun =
            identity.historyOf(each.incarnation()).isPresent()
                && succession.takeOverBy(each.incarnation()).equals(Optional.of(each));
        breaks.add(new Break(source, "take-over", each.firstTerm(), each.restored(), hasRun));
      }
      return new Evidence(source, last, breaks, takeOvers, declared);
    }

    /**
     * An archive that was begun again has no record of its cluster's take-over, but its log has.
     */
    private static Optional<Break> restoreIn(TermHistory terms, String source) {
      TxId mark = terms.incarnation();
      long kept = mark.seqno() - 1;
      return mark.term() == 0
          ? Optional.empty()
          : Optional.of(
              new Break(
                  source, "take-over", mark.term(), new TxId(terms.termAt(kept), kept), true));
    }

    static Evidence inFolder(ParentCluster parent, @Nullable SeenArchive seen) {
      String source = "the old cluster's folder";
      return new Evidence(
          source,
          Comparators.max(parent.committed(), seen == null ? TxId.ZERO : seen.reached()),
          parent.recoveryTerm() == 0
              ? List.of()
              : List.of(new Break(source, "recovery", parent.recoveryTerm(), null, true)),
          Set.of(),
          Set.of());
    }
  }

  static RestoreGate judge(Point point, List<Evidence> known) {
    long restoredIn = point.terms().incarnation().term();
    boolean wasReal = known.stream().anyMatch(each -> each.declared.contains(restoredIn));
    List<Break> breaks = known.stream().flatMap(each -> each.breaks.stream()).toList();
    return new RestoreGate(
        known.stream()
            .filter(
                each ->
                    drops(point, each.lastCommit, wasReal || each.takeOvers.contains(restoredIn)))
            .max(Comparator.comparing(Evidence::lastCommit))
            .orElse(null),
        breaks.stream()
            .filter(each -> each.hasRun || hasACommit(each, known, breaks))
            .filter(each -> gaveUp(each, point.id(), breaks))
            .findFirst()
            .orElse(null));
  }

  /**
   * Whether the restored history lacks a commit, which nobody has given up yet. A higher term does
   * not show that: a backup of a cluster that was restored beside production has one too.
   *
   * @param wasReal whether the history's own last restore took over from the commit's cluster
   */
  private static boolean drops(Point point, TxId commit, boolean wasReal) {
    TermHistory terms = point.terms();
    if (commit.seqno() <= point.id().seqno() && terms.termAt(commit.seqno()) == commit.term()) {
      return false;
    }
    return commit.term() < terms.incarnation().term()
        ? !wasReal
        : commit.term() >= terms.recoveryTerm();
  }

  /** Whether anything knows a commit from after this break, and from before the next. */
  private static boolean hasACommit(Break each, List<Evidence> known, List<Break> all) {
    return known.stream()
        .map(evidence -> evidence.lastCommit.term())
        .anyMatch(
            term ->
                term >= each.term
                    && all.stream()
                        .noneMatch(
                            next ->
                                next.kind.equals(each.kind)
                                    && next.term > each.term
                                    && next.term <= term));
  }

  private static boolean gaveUp(Break each, TxId id, List<Break> all) {
    if (id.term() >= each.term) {
      return false;
    }
    return each.cut == null
        ? all.stream().noneMatch(other -> other.term == each.term && other.cut != null)
        : id.seqno() > each.cut.seqno() || id.term() > each.cut.term();
  }

  /** What is lost and what comes back, a sentence for each. */
  List<String> findings(TxId restored) {
    List<String> findings = new ArrayList<>();
    if (lost != null) {
      findings.add(
          "By %s, the old cluster had Committed through %s. What the restored state lacks of that is LOST."
              .formatted(lost.source, lost.lastCommit));
    }
    if (revived != null) {
      findings.add(
          (revived.cut == null
                  ? "By %s, the %s of term %d may have given up %s, which would be Committed again."
                  : "By %s, the %s of term %d gave up %s, which would be Committed again. It kept all through %s.")
              .formatted(revived.source, revived.kind, revived.term, restored, revived.cut));
    }
    return findings;
  }

  /** The options by which the operator has yet to accept those findings. */
  List<String> missingOptions(@Nullable TxId giveUp, boolean takesGivenUp) {
    List<String> options = new ArrayList<>();
    if (lost != null && !lost.lastCommit.equals(giveUp)) {
      options.add("--give-up " + lost.lastCommit);
    }
    if (revived != null && !takesGivenUp) {
      options.add("--given-up");
    }
    return options;
  }
}
