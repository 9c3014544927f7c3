package io.tidemark.sim;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.history.Stop;
import io.tidemark.log.Log;
import io.tidemark.log.LogEntry;
import io.tidemark.log.WitnessState;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.sim.Violation.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks after every step what each node <em>would</em> answer, whether or not a client is asking:
 * a published replica status is as good as an answer, since any thread may be about to send one
 * from it.
 */
final class Contract {
  /** How far one machine's process has been looked at, and what all of its processes served. */
  private static final class Seen {
    private @Nullable Node node;
    private boolean startedOutside;
    private TxId last = TxId.ZERO;
    private TxId durable = TxId.ZERO;
    private TxId committed = TxId.ZERO;
    private TxId served = TxId.ZERO;
  }

  private final Cluster cluster;
  private final History history;
  private final Map<Machine, Seen> seen = new HashMap<>();
  private final Map<Long, Node> leaders = new HashMap<>();
  private final List<Machine> ignored = new ArrayList<>();
  private final List<Runnable> answers = new ArrayList<>();

  private boolean isSound;

  Contract(Cluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
  }

  /** Judges an answer at the end of the running step, once the history includes that step. */
  void judge(Runnable answer) {
    answers.add(answer);
  }

  /** Leaves out a machine that a scenario has given another history. */
  void ignore(Machine stranger) {
    ignored.add(stranger);
  }

  /** Says that every commit survives on some disk, and that no old disk is ever elected. */
  void expectNoStop() {
    isSound = true;
  }

  void afterStep(Node node) {
    if (ignored.contains(node.machine())) {
      return;
    }
    ReplicaStatus replicaStatus = node.replicaStatus();
    Seen before = seen.computeIfAbsent(node.machine(), _ -> new Seen());
    if (!node.equals(before.node)) {
      before.node = node;
      before.last = node.storage().log().durable();
      before.committed = TxId.ZERO;
      before.startedOutside =
          node.machine().witness() == null && history.hasLeft(node.machine().id());
    }
    boolean readmitted = before.startedOutside && node.machine().witness() != null;
    Violation.unless(!readmitted, Rule.LEFT_FOR_GOOD, node, "is confirmed");
    readLog(node, before);
    if (replicaStatus.leading() && !node.equals(leaders.get(replicaStatus.term()))) {
      checkElection(node);
    }
    TxId committed = replicaStatus.committed();
    if (!committed.equals(before.committed)) {
      boolean rose = committed.seqno() > before.committed.seqno();
      Violation.unless(rose, Rule.COMMITTED_FOR_GOOD, node, "falls back to", committed);
      before.committed = committed;
      if (history.commit(committed, node)) {
        cluster.nodes().forEach(this::checkStanding);
      }
    }
    if (replicaStatus.serving()) {
      boolean kept = committed.seqno() >= before.served.seqno();
      Violation.unless(kept, Rule.WATERMARK_FALLS, node, committed, "after", before.served);
      before.served = committed;
    }
    // A roll call may truly find that the nodes which answer lack a commit. It served nothing
    // anyway.
    Stop stop = replicaStatus.stop();
    if (isSound && stop != null) {
      boolean onlyWaits =
          stop.kind() == Stop.Kind.MISSING && node.replica().report().role().equals("unconfirmed");
      Violation.unless(onlyWaits, Rule.FALSE_STOP, node, "stops:", stop.reason());
    }
    checkStanding(node);
    runAll(answers);
  }

  /** A new leader dooms whatever its log lacks, so by now no earlier lease may cover that. */
  private void checkElection(Node elected) {
    long term = elected.replicaStatus().term();
    Node rival = leaders.put(term, elected);
    Violation.unless(rival == null, Rule.UNIQUE_IDS, rival, "and", elected, "lead term", term);
    History.Version head = history.version(elected.storage().log().last());
    for (Node node : cluster.nodes()) {
      ReplicaStatus replicaStatus = node.replicaStatus();
      TxId applied = replicaStatus.applied();
      if (replicaStatus.term() < term
          && !mayOutliveItsLease(node)
          && replicaStatus.mayShow(applied, node.machine().clock())
          && history.status(applied) != TxStatus.COMMITTED) {
        Violation.unless(
            head.includes(applied),
            Rule.LEASE_OUTLIVES_TERM,
            node,
            "shows",
            applied,
            "under",
            elected);
      }
    }
  }

  private void readLog(Node node, Seen before) {
    Log log = node.storage().log();
    TxId durable = log.durable();
    if (!log.last().equals(before.last)) {
      // Whatever this step appended cannot be durable yet.
      long seqno = before.last.seqno();
      boolean kept = seqno <= log.last().seqno() && log.terms().termAt(seqno) == before.last.term();
      seqno = Math.max(kept ? seqno : durable.seqno(), log.memoryBase());
      for (LogEntry entry : log.entriesAfter(seqno, Integer.MAX_VALUE)) {
        long previous = entry.firstSeqno() - 1;
        history.appended(entry, new TxId(log.terms().termAt(previous), previous));
      }
      before.last = log.last();
    }
    // Only a confirmed node writes its witness, and only confirmed nodes count.
    WitnessState witness = node.machine().witness();
    if (!durable.equals(before.durable) && witness != null && witness.durable().equals(durable)) {
      before.durable = durable;
      history.synced(node.machine(), durable);
    }
  }

  private boolean mayOutliveItsLease(Node node) {
    return ignored.contains(node.machine()) && node.machine().isTooSlow();
  }

  private void checkStanding(Node node) {
    if (mayOutliveItsLease(node)) {
      return;
    }
    ReplicaStatus replicaStatus = node.replicaStatus();
    long now = node.machine().clock();
    TxId applied = replicaStatus.applied();
    if (history.status(applied) == TxStatus.INVALID && replicaStatus.mayShow(applied, now)) {
      throw new Violation(Rule.INVALID_IS_GONE, node + " would show " + applied);
    }
    TxId watermark = history.watermark();
    if (replicaStatus.leading() && !watermark.equals(replicaStatus.committed())) {
      try {
        TxStatus status = replicaStatus.status(watermark);
        Violation.unless(
            status == null && !replicaStatus.hasLease(now),
            Rule.STATUS_MOVES_FORWARD,
            node,
            watermark,
            status);
      } catch (TidemarkException notIssued) {
        throw new Violation(Rule.STATUS_MOVES_FORWARD, node + " would deny " + watermark);
      }
    }
  }

  private static void runAll(List<Runnable> actions) {
    for (int i = 0; i < actions.size(); i++) {
      actions.get(i).run();
    }
    actions.clear();
  }
}
