package io.tidemark.server.replica;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.Consensus;
import io.tidemark.log.Entry;
import io.tidemark.log.Log;
import io.tidemark.store.Store;
import io.tidemark.store.data.Batch;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Prepared;
import io.tidemark.store.txn.Rerun;
import io.tidemark.store.txn.Sequencer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Takes writes from the intake to their IDs. The sequencer runs only while this node may propose,
 * so every outcome, a conflict included, was computed under the lease.
 */
final class WritePath {
  /** Each entry costs every replica a message, a sync and a reply, so entries are spaced out. */
  private static final long ENTRY_SPACING_NANOS = 1_000_000;

  /** This many transactions in one spacing mean that cores are scarcer than milliseconds. */
  private static final int BUSY_TRANSACTIONS = 64;

  private static final long TICK_NANOS = 5_000_000;

  /** The longest that one step sequences for, so that a backlog cannot delay heartbeats. */
  private static final int STEP_TRANSACTIONS = 1024;

  /** The same in keys, since one transaction can have very many. */
  private static final int STEP_KEYS = 20_000;

  /** How long writes wait for a leader that cannot propose, before they are refused. */
  private static final long PATIENCE_NANOS = 500_000_000;

  static final TidemarkException NOT_LEADING =
      TidemarkException.unavailable("this node does not lead; nothing was written");

  private static final TidemarkException STALLED =
      TidemarkException.unavailable(
          "the leader has no majority or its disk is not keeping up; nothing was written");

  private final Consensus consensus;
  private final Log log;
  private final Store store;
  private final Environment environment;
  private final Intake intake = new Intake();
  private final List<Answer> answers = new ArrayList<>();

  private @Nullable Term term;
  private long nextEntryNanos = Long.MIN_VALUE;
  private int spacings = 1;
  private long lastAbleNanos;
  private long proposedBytes;
  private boolean able;

  WritePath(Consensus consensus, Log log, Store store, Environment environment) {
    this.consensus = consensus;
    this.log = log;
    this.store = store;
    this.environment = environment;
  }

  Intake intake() {
    return intake;
  }

  long proposedBytes() {
    return proposedBytes;
  }

  /**
   * Gives IDs to the transactions that wait, or refuses them.
   *
   * @return whether the log grew
   */
  boolean sequence(long nowNanos) {
    if (term != null && (!consensus.isLeader() || term.number != consensus.term())) {
      abandon();
    }
    TxId last = log.last();
    // First the writes, then the lease. In the other order, a write that came during a pause
    // between
    // the two would run on state that is known to be Invalid.
    intake.collect();
    able = consensus.canPropose() && store.head().equals(last);
    if (able || !consensus.isLeader()) {
      lastAbleNanos = nowNanos;
    }
    if (!consensus.isLeader()) {
      refuseWaiting(NOT_LEADING);
    } else if (!able) {
      if (nowNanos - lastAbleNanos > PATIENCE_NANOS) {
        refuseWaiting(STALLED);
      }
    } else {
      if (term == null) {
        term = new Term(consensus.term());
      }
      term.sequence(nowNanos);
    }
    return log.last().seqno() > last.seqno();
  }

  /** Refuses what has no ID yet. */
  void abandon() {
    if (term != null) {
      term.close();
      term = null;
    }
  }

  /** Tells the writers what this step decided. The standing must be published by now. */
  void answer(Standing standing) {
    for (Answer answer : answers) {
      switch (answer.outcome()) {
        case Outcome.Refused(var error) -> answer.write().refused(error);
        case Outcome.Applied applied -> {
          TxStatus status = standing.finalStatus(applied.id());
          if (status == null) {
            answer.write().pending(applied);
          } else {
            answer.write().settled(applied, status);
          }
        }
      }
    }
    answers.clear();
  }

  /** How long the core may sleep. While entries are flowing, new writes need not wake it. */
  long idleNanos(long nowNanos) {
    if (able && nowNanos < nextEntryNanos) {
      return nextEntryNanos - nowNanos;
    }
    return able && !intake.isEmpty() ? 0 : TICK_NANOS;
  }

  private void refuseWaiting(TidemarkException reason) {
    var refused = new Outcome.Refused(reason);
    for (var waiting = intake.poll(); waiting != null; waiting = intake.poll()) {
      answers.add(new Answer(waiting.token(), refused));
    }
  }

  private record Answer(Write write, Outcome outcome) {}

  /** One term of leadership, and its sequencer. */
  private final class Term implements Sequencer.Output<Write> {
    private final long number;
    private final Sequencer<Write> sequencer;
    private final Queue<Rerun<Write>> returned = new ArrayDeque<>();
    private boolean closed;

    Term(long number) {
      this.number = number;
      sequencer = new Sequencer<>(store, number, this);
    }

    void sequence(long nowNanos) {
      // A rerun holds keys that others wait for, so it does not wait for the next entry.
      if (nowNanos < nextEntryNanos && returned.isEmpty()) {
        return;
      }
      resumeReturned();
      List<Prepared<Write>> taken = new ArrayList<>();
      int keys = 0;
      Prepared<Write> next;
      while (taken.size() < STEP_TRANSACTIONS
          && keys < STEP_KEYS
          && (next = intake.poll()) != null) {
        keys += next.keys();
        taken.add(next);
      }
      sequencer.submitAll(taken);
      sequencer.flush(nowNanos);
      if (!taken.isEmpty() && taken.size() < STEP_TRANSACTIONS && keys < STEP_KEYS) {
        spacings = taken.size() < BUSY_TRANSACTIONS * spacings ? 1 : 2;
        nextEntryNanos = nowNanos + ENTRY_SPACING_NANOS * spacings;
      }
    }

    @Override
    public void append(Batch batch) {
      consensus.propose(
          new Entry(number, batch.firstSeqno(), batch.count(), Entry.Kind.DATA, batch.payload()));
      proposedBytes += batch.payload().length;
    }

    @Override
    public void outcome(Write write, Outcome outcome) {
      answers.add(new Answer(write, outcome));
    }

    @Override
    public void rerun(Rerun<Write> rerun) {
      environment.offload(
          rerun::run,
          () -> {
            returned.add(rerun);
            if (closed) {
              resumeReturned();
            }
          });
    }

    /** A closed sequencer refuses what it is given. */
    void close() {
      closed = true;
      sequencer.close();
      resumeReturned();
    }

    private void resumeReturned() {
      for (var rerun = returned.poll(); rerun != null; rerun = returned.poll()) {
        sequencer.resume(rerun);
      }
    }
  }
}
