package io.tidemark.replica.lead;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.consensus.Consensus;
import io.tidemark.log.Log;
import io.tidemark.log.LogEntry;
import io.tidemark.replica.host.Environment;
import io.tidemark.replica.host.RepairObstacle;
import io.tidemark.replica.lead.ProposalDeduplicator.Answers;
import io.tidemark.replica.message.Delegated;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.replica.message.Sequenced.Why;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.txn.sequence.ProposedWrites;
import io.tidemark.store.txn.sequence.Sequencer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of the write path. It takes {@link Proposal}s from every node's proposer, its
 * own included, gives their writes to the sequencer, and answers with {@link Sequenced} messages
 * that also carry credit. The sequencer runs only while this node may propose to the log. Every
 * outcome, a conflict included, was computed under the lease, or waits in {@link HeldAnswers}.
 */
public final class WritePath {
  /** An entry waits for the last one's sync here if commits do too, but no longer than this. */
  private static final long LONGEST_SYNC_NANOS = 1_000_000;

  /** Steps that take more of the core's time than this stretch the spacing, to at most double. */
  private static final int UNHURRIED_PERCENT = 15;

  /** They stretch it no further than this. See journal/cheaper-messages.md. */
  private static final long BUSY_SPACING_NANOS = 650_000;

  private static final long TICK_NANOS = 5_000_000;

  /** The most that one step sequences, so that a backlog cannot delay heartbeats. */
  private static final int STEP_TRANSACTIONS = 1024;

  /** The same in keys, since one transaction can have very many. */
  private static final int STEP_KEYS = 20_000;

  /** How long proposals wait for a leader that cannot take them, before they are returned. */
  private static final long PATIENCE_NANOS = 2_000_000_000L;

  /** A byte that waits here takes this much credit away, so that backlogs stay at the proposers. */
  private static final int QUEUE_WEIGHT = 12;

  /** A write takes about this many times more memory here than it is charged. */
  private static final int MEMORY_WEIGHT = 4;

  /** However little replication takes at a time, every node can propose something. */
  private static final long LEAST_CREDIT = 4096;

  private final Consensus consensus;
  private final Log log;
  private final Store store;
  private final Preparer preparer;
  private final Environment environment;
  private final long mostCredit;

  /** The last term that this node led. Once closed, it still answers what it is sent. */
  private @Nullable Term term;

  private long lastAbleNanos;
  private long proposedBytes;
  private int lastBusyPercent;
  private boolean able;

  /**
   * Starts without a term.
   *
   * @param inFlightBytes what replication may have on its way to one follower
   */
  public WritePath(
      Consensus consensus,
      Log log,
      Store store,
      Preparer preparer,
      Environment environment,
      int inFlightBytes) {
    this.consensus = consensus;
    this.log = log;
    this.store = store;
    this.preparer = preparer;
    this.environment = environment;
    mostCredit = Math.max(LEAST_CREDIT, 2L * inFlightBytes);
  }

  public long proposedBytes() {
    return proposedBytes;
  }

  /** How many writes wait on this leader for contended keys. */
  public int waitingForKeys() {
    return term == null ? 0 : term.sequencer.waitingForKeys();
  }

  /** A proposal for another term is dropped: only that term's leader knows if it is a repeat. */
  public void receive(String from, Proposal proposal) {
    followRole();
    if (term != null && term.number == proposal.term()) {
      term.receive(from, proposal);
    }
  }

  /**
   * Gives IDs to the writes that wait, or returns them.
   *
   * @return whether the log grew
   */
  public boolean sequence(long nowNanos) {
    followRole();
    TxId last = log.last();
    boolean leased = consensus.canPropose();
    able = leased || consensus.canProposeWithoutLease();
    able = able && environment.knowsTime() && store.head().equals(last);
    able = able && store.knowsLatestDate() && !isStoppedByDamage();
    boolean hasRoom = able && !store.isFull();
    if (hasRoom || !consensus.isLeader()) {
      lastAbleNanos = nowNanos;
    }
    if (term != null) {
      if (term.closed || nowNanos - lastAbleNanos > PATIENCE_NANOS) {
        term.returnWaiting();
      }
      if (able) {
        long decisions = term.decisions;
        term.sequence(nowNanos);
        if (!leased && term.decisions > decisions) {
          term.held.onUnleasedDecision(consensus.beginRead(), last.seqno() + 1);
        }
      }
    }
    return log.last().seqno() > last.seqno();
  }

  /** Whether rows are lost for good, as far as this node can tell, so that it takes no writes. */
  public boolean isStoppedByDamage() {
    return environment.repairObstacle().filter(RepairObstacle::stopsWrites).isPresent();
  }

  /** Ends the term, and returns to their proposers the writes that have no ID yet. */
  public void abandon() {
    if (term != null && !term.closed) {
      term.close();
    }
  }

  /** Tells the proposers what this step decided. The replica status must be published by now. */
  public void answer(ReplicaStatus replicaStatus, int busyPercent, long nowNanos) {
    lastBusyPercent = busyPercent;
    if (term != null) {
      term.answer(replicaStatus, busyPercent, nowNanos);
    }
  }

  /** How long the core may sleep. Each proposal that arrives may shorten that. */
  public long idleNanos(long nowNanos) {
    if (able && term != null && term.sequencer.hasWork()) {
      return 0;
    }
    if (!able || term == null) {
      return TICK_NANOS;
    }
    long dueNanos = term.nextEntryNanos();
    if (nowNanos < dueNanos) {
      return dueNanos - nowNanos;
    }
    return term.waiting.isEmpty() || store.isFull() ? TICK_NANOS : 0;
  }

  /** Each commit is told to every proposer, and those messages are most of a busy core's work. */
  private long spacingNanos() {
    long least = consensus.entrySpacingNanos();
    long stretched = Math.min(2 * least, least * lastBusyPercent / UNHURRIED_PERCENT);
    return Math.max(least, Math.min(stretched, BUSY_SPACING_NANOS));
  }

  private void followRole() {
    if (term != null && (!consensus.isLeader() || term.number != consensus.term())) {
      abandon();
    }
    if (consensus.isLeader() && (term == null || term.number != consensus.term())) {
      term = new Term(consensus.term());
    }
  }

  private record Boot(String node, long boot) {}

  private record Waiting(
      Proposal proposal,
      Answers proposalAnswers,
      long bytes,
      long arrivedSeqno,
      long arrivedMillis) {}

  /** One term of leadership, and its sequencer. */
  private final class Term implements Sequencer.Output<Slot> {
    private final long number;
    private final Sequencer<Slot> sequencer;
    private final Map<Boot, ProposalDeduplicator> proposers = new LinkedHashMap<>();
    private final Set<String> nodes = new HashSet<>();

    /** Bounded by the credit that was granted. */
    private final Queue<Waiting> waiting = new ArrayDeque<>();

    private final List<Delegated> delegated = new ArrayList<>();
    private final Queue<Rerun<Slot>> returned = new ArrayDeque<>();
    private final HeldAnswers held = new HeldAnswers(environment::send);
    private long decisions;
    private long waitingBytes;
    private long committedSeqno;
    private boolean closed;
    private boolean wasCutShort;
    private int waitingWrites;
    private final EntryPacer pacer = new EntryPacer();
    private final StageTimer stages = new StageTimer();

    Term(long number) {
      this.number = number;
      sequencer = new Sequencer<>(store, number, this);
    }

    void receive(String from, Proposal proposal) {
      nodes.add(from);
      Answers proposalAnswers =
          proposers
              .computeIfAbsent(
                  new Boot(from, proposal.boot()),
                  _ -> new ProposalDeduplicator(from, number, proposal.boot()))
              .admit(proposal);
      if (proposalAnswers != null) {
        long bytes = proposal.flat().length();
        if (bytes == 0) {
          bytes = proposal.slots().stream().mapToLong(own -> requireNonNull(own.run).bytes()).sum();
        }
        waiting.add(
            new Waiting(
                proposal, proposalAnswers, bytes, store.drained().seqno(), preparer.wallMillis()));
        holdFloor();
        waitingBytes += bytes;
        waitingWrites += proposal.count();
      }
    }

    void sequence(long nowNanos) {
      stages.onWaiting(waiting.size(), nowNanos);
      // A rerun holds keys that others wait for, so it does not wait for a sync.
      if (nowNanos < nextEntryNanos() && returned.isEmpty() && !sequencer.hasWork()) {
        return;
      }
      resumeReturned();
      List<Prepared<Slot>> runs = new ArrayList<>();
      int writes = 0;
      int keys = 0;
      while (writes < STEP_TRANSACTIONS
          && keys < STEP_KEYS
          && !waiting.isEmpty()
          && !store.isFull()) {
        Waiting next = takeWaiting();
        writes += next.proposal().count();
        keys += next.proposal().slots().isEmpty() ? submitArrived(next) : placeOwn(next, runs);
      }
      sequencer.submitAll(runs); // Together, so that one pass checks all their ranges.
      holdFloor();
      sequencer.flush(nowNanos);
      stages.onTaken(waiting.size(), nowNanos);
      wasCutShort = !waiting.isEmpty();
      if (writes > delegated.size() && !wasCutShort) {
        pacer.onEntry(writes, nowNanos);
        stages.onSequenced(log.last().seqno(), nowNanos);
      }
    }

    long nextEntryNanos() {
      if (wasCutShort) {
        return Long.MIN_VALUE;
      }
      boolean syncing = consensus.isSyncUrgent() && !log.durable().equals(log.last());
      return pacer.dueNanos(waitingWrites, spacingNanos(), syncing ? LONGEST_SYNC_NANOS : 0);
    }

    /** Sequences another node's proposal, and returns how many keys it has. */
    private int submitArrived(Waiting next) {
      Proposal proposal = next.proposal();
      var sender = new Arrived(next.proposalAnswers());
      return sequencer.submitAll(
          new ProposedWrites<>(proposal.flat(), proposal.count(), next.arrivedMillis(), sender),
          preparer);
    }

    /** Adds the runs of this node's own proposal, and returns how many keys they have. */
    private int placeOwn(Waiting next, List<Prepared<Slot>> runs) {
      List<Slot> slots = next.proposal().slots();
      int keys = 0;
      for (int index = 0; index < slots.size(); index++) {
        Slot slot = slots.get(index);
        slot.proposalAnswers = next.proposalAnswers();
        slot.index = index;
        Prepared<Slot> run = requireNonNull(slot.run);
        slot.run = null; // The slot may outlive this run, as the token of the next.
        runs.add(run);
        keys += run.keys();
      }
      return keys;
    }

    @Override
    public void append(TxBatch batch) {
      consensus.propose(
          new LogEntry(
              number, batch.firstSeqno(), batch.count(), LogEntry.Kind.DATA, batch.payload()));
      proposedBytes += batch.payload().length;
    }

    @Override
    public long dateAfter(long latestMillis, long wallMillis) {
      return environment.dateAfter(latestMillis);
    }

    @Override
    public @Nullable TidemarkException objectionTo(long dateMillis, long wallMillis) {
      return EarlyDates.objectionTo(dateMillis, wallMillis, environment.clockDoubt());
    }

    @Override
    public @Nullable TidemarkException objectionTo(FlatRun run) {
      return MemberNames.concerns(run)
          ? MemberNames.objectionTo(run, consensus.membership())
          : null;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Only the very result that was proposed goes unsaid.
    public void outcome(Slot slot, Outcome outcome) {
      Answers proposalAnswers = requireNonNull(slot.proposalAnswers);
      decisions++;
      switch (outcome) {
        case Outcome.Applied applied
            when applied.result() == slot.proposed && !applied.duplicate() ->
            proposalAnswers.pass(slot.index, 1, applied.id().seqno());
        case Outcome.Applied applied -> {
          proposalAnswers.await(applied.id().seqno());
          proposalAnswers.decide(slot.index, slot.caller, outcome);
        }
        case Outcome.Refused _ when outcome == Preparer.RUN_IT_HERE ->
            proposalAnswers.add(
                new Sequenced.Returned(proposalAnswers.number, slot.index, Why.STALE));
        case Outcome.Refused(var error) when isNotTaken(error.code()) ->
            proposalAnswers.add(
                new Sequenced.Returned(proposalAnswers.number, slot.index, Why.NOT_TAKEN));
        case Outcome.Refused _ -> proposalAnswers.decide(slot.index, slot.caller, outcome);
      }
    }

    /** Whether a refusal is only about this leader, so that the proposer should try again. */
    private boolean isNotTaken(ErrorCode code) {
      return closed
          ? code == ErrorCode.UNAVAILABLE
          : code == ErrorCode.OVERLOADED && store.usage().fraction() >= 1;
    }

    @Override
    public void rerun(Rerun<Slot> rerun) {
      environment.offload(
          () -> rerun.run(environment::readAhead),
          () -> {
            returned.add(rerun);
            if (closed) {
              resumeReturned();
            }
          });
    }

    void answer(ReplicaStatus replicaStatus, int busyPercent, long nowNanos) {
      if (replicaStatus.committed().term() == number) {
        committedSeqno = replicaStatus.committed().seqno();
      }
      stages.onCommitted(committedSeqno, nowNanos);
      held.release(closed ? 0 : consensus.confirmedRead(), committedSeqno);
      long credit = credit();
      long spacing = spacingNanos();
      for (ProposalDeduplicator proposer : proposers.values()) {
        if (closed) {
          proposer.close();
        }
        Sequenced news;
        while ((news = proposer.news(credit, busyPercent, spacing, committedSeqno, nowNanos))
            != null) {
          held.send(proposer.node(), news);
        }
      }
      if (closed) {
        held.discard();
      }
      if (!delegated.isEmpty()) {
        environment.delegate(List.copyOf(delegated));
        delegated.clear();
      }
    }

    /** An equal part for each node of the least room in the log, the window and replication. */
    private long credit() {
      if (closed || !able || nodes.isEmpty()) {
        return 0;
      }
      Store.Usage window = store.usage();
      double windowRoom = window.limits().bytes() * (1 - window.fraction()) / MEMORY_WEIGHT;
      long room = Math.min(mostCredit, (long) windowRoom);
      return Math.max(0, room - QUEUE_WEIGHT * waitingBytes) / nodes.size();
    }

    void returnWaiting() {
      while (!waiting.isEmpty()) {
        Waiting next = takeWaiting();
        for (int index = 0; index < next.proposal().count(); index++) {
          next.proposalAnswers()
              .add(new Sequenced.Returned(next.proposalAnswers().number, index, Why.NOT_TAKEN));
        }
      }
      holdFloor();
    }

    /** A closed sequencer refuses what it is given. */
    void close() {
      closed = true;
      sequencer.close();
      resumeReturned();
      returnWaiting();
    }

    private Waiting takeWaiting() {
      Waiting next = waiting.remove();
      waitingBytes -= next.bytes();
      waitingWrites -= next.proposal().count();
      return next;
    }

    /** A run must not go stale by waiting here, or a backlog would feed itself. */
    private void holdFloor() {
      store
          .window()
          .holdFloorForQueue(waiting.isEmpty() ? Long.MAX_VALUE : waiting.element().arrivedSeqno());
    }

    private void resumeReturned() {
      for (var rerun = returned.poll(); rerun != null; rerun = returned.poll()) {
        sequencer.resume(rerun);
      }
    }

    /** Turns what the sequencer says of another node's proposal into answers. */
    private final class Arrived implements ProposedWrites.Sender<Slot> {
      private final Answers answers;

      Arrived(Answers answers) {
        this.answers = answers;
      }

      @Override
      public void passed(int index, int count, long firstSeqno) {
        decisions++;
        answers.pass(index, count, firstSeqno);
      }

      @Override
      public void unrun(int index, Request request) {
        Slot slot = Slot.arrived(answers, index, request.caller(), null);
        delegated.add(
            new Delegated(
                number,
                request,
                answers.backedUp(request.caller()),
                outcome -> outcome(slot, outcome)));
      }

      @Override
      public void returned(int index, ProposedWrites.Setback setback) {
        Why why =
            switch (setback) {
              case NOT_TAKEN -> Why.NOT_TAKEN;
              case STALE -> Why.STALE;
              case FOREIGN -> Why.FOREIGN;
            };
        answers.add(new Sequenced.Returned(answers.number, index, why));
      }

      @Override
      public Slot token(int index, Principal caller, Result proposed) {
        return Slot.arrived(answers, index, caller, proposed);
      }
    }
  }
}
