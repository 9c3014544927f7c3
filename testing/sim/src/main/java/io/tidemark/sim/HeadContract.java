package io.tidemark.sim;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.consensus.history.Stop;
import io.tidemark.consensus.rejoin.RecoveryPlan;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.sim.Branches.Point;
import io.tidemark.sim.Violation.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks promise 14 after every step of a cluster that may lose commits, where {@link Contract}
 * does not apply.
 */
final class HeadContract implements HeadKeepers.Judge {
  private final Branches branches;
  private final Map<Node, Set<Head>> shown = new HashMap<>();
  private final Map<Node, Point> watermarks = new HashMap<>();
  private final Set<Head> knownToAll = new LinkedHashSet<>();
  private final Set<Node> answering = new HashSet<>();
  private final List<RecoveryPlan.Tail> listed = new ArrayList<>();
  private boolean isSound = true;

  HeadContract(Branches branches) {
    this.branches = branches;
  }

  /** Says whether every loss so far has been made good or given up, so that nothing may stop. */
  void setSound(boolean sound) {
    isSound = sound;
    listed.clear();
  }

  /** From now on no node may commit anything else in this head's place, unless it is given up. */
  void holdAllTo(Head head) {
    knownToAll.add(head);
  }

  /** Takes what an answer of {@code recover} has said of the end of the best log. */
  void wasListed(RecoveryPlan.Tail tail) {
    listed.add(tail);
  }

  private boolean wasListedAsInDoubt(TxId id) {
    return listed.stream()
        .anyMatch(tail -> tail.proved().seqno() < id.seqno() && id.seqno() <= tail.keptSeqno());
  }

  @Override
  public void shown(Node node, Head head) {
    // The last head of a branch implies all before it.
    Set<Head> last = shown.computeIfAbsent(node, _ -> new LinkedHashSet<>());
    if (last.stream().noneMatch(other -> branches.includes(Point.of(other), Point.of(head)))) {
      last.removeIf(other -> branches.includes(Point.of(head), Point.of(other)));
      last.add(head);
    }
  }

  @Override
  public void answered(Node node, Head head, HeadVerdict verdict) {
    Point watermark = branches.committedOn(node);
    Point proved = Point.of(head);
    ReplicaStatus replicaStatus = node.replicaStatus();
    boolean right =
        switch (verdict) {
          case CONTAINED, TOO_OLD ->
              branches.includes(watermark, proved)
                  && replicaStatus.finalStatus(head.id()) == TxStatus.COMMITTED;
          case AHEAD -> replicaStatus.finalStatus(head.id()) != TxStatus.INVALID;
          case CONTRADICTED -> branches.conflict(watermark, proved) && !replicaStatus.trusted();
          case GIVEN_UP -> !branches.includes(watermark, proved) && precedesBreak(head, node);
          case FOREIGN -> false;
        };
    Violation.unless(right, Rule.HEAD_CONTRADICTED, node, "at", watermark, "finds", head, verdict);
  }

  void afterStep(Node node) {
    Point watermark = branches.committedOn(node);
    Point before = watermarks.put(node, watermark);
    boolean kept = before == null || branches.includes(watermark, before);
    Violation.unless(kept, Rule.COMMITTED_FOR_GOOD, node, "goes from", before, "to", watermark);

    Set<Head> own = shown.getOrDefault(node, Set.of());
    List<Point> fresh = branches.commit(watermark);
    for (Point commit : fresh) {
      own.forEach(head -> checkCommit(node, commit, head));
      knownToAll.forEach(head -> checkCommit(node, commit, head));
    }
    ReplicaStatus replicaStatus = node.replicaStatus();
    if (replicaStatus.hasLease(node.machine().clock())) {
      boolean isLatest = own.stream().allMatch(head -> head.id().term() <= replicaStatus.term());
      Violation.unless(isLatest, Rule.LEASE_OUTLIVES_TERM, node, "has seen a later term's head");
    }
    if (!replicaStatus.trusted()) {
      answering.remove(node);
    } else if (answering.add(node)) {
      own.forEach(head -> checkService(node, watermark, head));
    }
    Stop stop = replicaStatus.stop();
    if (stop != null) {
      boolean hasCause =
          stop.kind() == Stop.Kind.MISSING
              ? !isSound || node.replica().report().role().equals("unconfirmed")
              : branches.hasForked();
      Violation.unless(hasCause, Rule.FALSE_STOP, node, "stops:", stop.reason());
    }
  }

  private void checkService(Node node, Point watermark, Head head) {
    long breakTerm = node.replicaStatus().terms().truncateAfter(watermark.id().seqno()).breakTerm();
    boolean fits = head.id().term() < breakTerm || !branches.conflict(watermark, Point.of(head));
    Violation.unless(fits, Rule.HEAD_CONTRADICTED, node, "serves", watermark, "despite", head);
  }

  private void checkCommit(Node node, Point commit, Head head) {
    if (precedesBreak(head, node)) {
      // The head refutes the entry in whose place its term began. If a rival branch committed that
      // entry before the break, the head says nothing about those that follow it.
      long firstSeqno = branches.ancestorAt(commit, commit.id().seqno() - 1).id().seqno() + 1;
      boolean wasUndone =
          commit.id().term() < head.id().term()
              && firstSeqno <= head.termStart()
              && commit.id().seqno() >= head.termStart();
      // Old disks may have elected a rival in the head's term or a later one. If the log goes on
      // with that rival's entries, it may have committed this one, and no disk need know.
      // The operator must then have been told.
      var terms = node.storage().log().terms();
      long breakSeqno = terms.firstSeqnoAfter(terms.breakTerm() - 1).orElseThrow();
      boolean rivalTookItOver =
          terms.termAt(breakSeqno - 1) >= head.id().term()
              && terms.truncateAfter(breakSeqno - 1).breakTerm() <= head.id().term();
      Violation.unless(
          !wasUndone || (rivalTookItOver && wasListedAsInDoubt(commit.id())),
          Rule.INVALID_IS_GONE,
          node,
          "commits",
          commit,
          "despite",
          head);
    } else {
      boolean fits = !branches.conflict(commit, Point.of(head));
      Violation.unless(fits, Rule.HEAD_CONTRADICTED, node, "commits", commit, "despite", head);
    }
  }

  private static boolean precedesBreak(Head head, Node node) {
    return head.id().term() < node.storage().log().terms().breakTerm();
  }
}
