package io.tidemark.replica.propose;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.pace.RoundTrip;
import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.flow.LeastDelay;
import io.tidemark.replica.lead.LargeAnswers;
import io.tidemark.replica.lead.Proposal;
import io.tidemark.replica.lead.Slot;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.status.WriteStage;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One proposer's batches: the one that is being filled, and those that are sent and not wholly
 * answered. There is one rule for lateness. What is overdue by the round-trip estimate is sent
 * again, and the transport gives it another stream. The leader drops repeats.
 */
final class InflightProposals {
  /** A batch is sent once it holds this much, so that the leader's steps stay short. */
  private static final int FULL_BYTES = 128 << 10;

  private static final int FULL_COUNT = 256;

  /** The first write of one proposal in this many is timed for the metrics. */
  private static final int PROPOSALS_PER_SAMPLE = 8;

  /** Writes are taken to stream if a batch is ready within this many spacings of being due. */
  private static final int STREAMING_SPACINGS = 2;

  /**
   * How much may stand in queues on the way to the leader, where its credit does not see it and
   * runs go stale.
   */
  private static final long QUEUED_BYTES = 1 << 20;

  /** What is allowed for each byte that may still be on the link: 20 MB a second. */
  private static final long NANOS_PER_BYTE = 50;

  /** TCP mends a lost packet sooner. Copies sent for a mere queue would only make it longer. */
  private static final long LEAST_MARGIN_NANOS = 100_000_000;

  /** A leader that pauses for longer has lost its office anyway. */
  private static final long LONGEST_PAUSE_NANOS = 600_000_000;

  private static final long FIRST_TIMEOUT_NANOS = 250_000_000;

  /** A write whose runs from here went stale this often is left to the leader to run. */
  private static final int MOST_STALE_RUNS = 2;

  /** After a run by other code or another clock than the leader's, none is made for this long. */
  private static final long UNRUN_NANOS = 250_000_000;

  private static final TidemarkException UNANSWERED =
      TidemarkException.unavailable("the leader did not answer");

  private final long boot;
  private final LeaderContact contact;
  private final WriteQueue writeQueue;
  private final Replies replies;
  private final Consumer<Proposal> send;
  private final SequencedMap<Long, Offer> sent = new LinkedHashMap<>();
  private final List<Submission> open = new ArrayList<>();
  private final List<Slot> openSlots = new ArrayList<>();
  private ByteWriter openFlat = new ByteWriter(2 * FULL_BYTES);
  private long openBytes;
  private boolean openIsUrgent;
  private long openedNanos;
  private long spacedUntilNanos = Long.MIN_VALUE;
  private long nextNumber = 1;

  /** The latest proposal of which a write has been answered. */
  private long answeredNumber;

  /** What is left of the proposals before this one has been charged as dear. */
  private long unchargedNumber = 1;

  private long unreceivedBytes;
  private long pipeBytes = QUEUED_BYTES;
  private final LeastDelay leastRoundTrip = new LeastDelay();
  private long nextProbeNanos = Long.MIN_VALUE;
  private long unrunUntilNanos = Long.MIN_VALUE;

  private RoundTrip roundTrip = new RoundTrip();

  InflightProposals(
      long boot,
      LeaderContact contact,
      WriteQueue writeQueue,
      Replies replies,
      Consumer<Proposal> send) {
    this.boot = boot;
    this.contact = contact;
    this.writeQueue = writeQueue;
    this.replies = replies;
    this.send = send;
  }

  /** A proposal that has been sent. */
  private final class Offer {
    final long number = nextNumber++;
    final long term = contact.term();
    final long sentNanos = contact.nowNanos();

    /** The term's log had reached this far when it was sent, so its IDs can only be higher. */
    final long afterSeqno = contact.reachedSeqno();

    /** Null where a write has been answered. */
    final @Nullable Submission[] writes = open.toArray(new Submission[0]);

    int unanswered = writes.length;

    /** Kept until the leader is known to have it. */
    @Nullable Proposal unreceived;

    /** How many bytes were on their way when it was sent, its own included. */
    long sentAmong;

    /** When the leader was first known to have it. */
    long receivedNanos;

    /** How often the wait for its answers has doubled. */
    int doublings;

    boolean resent;
    long dueNanos;

    /** Passes on the write that an answer names, unless it has been answered before. */
    void answer(int index, Consumer<Submission> then) {
      Submission write = writes[index];
      if (write != null) {
        writes[index] = null;
        answeredNumber = Math.max(answeredNumber, number);
        if (--unanswered == 0) {
          sent.remove(number);
        }
        then.accept(write);
      }
    }

    void dropProposal() {
      unreceivedBytes -= unreceived == null ? 0 : unreceived.flat().length();
      unreceived = null;
    }

    void setDue() {
      long backedOff = timeoutNanos() << Math.min(doublings, 3);
      dueNanos = contact.nowNanos() + backedOff + unreceivedBytes * NANOS_PER_BYTE;
    }
  }

  /** Turns to another term's leader. What had not been sent must run again. */
  void beginTerm() {
    roundTrip = new RoundTrip();
    leastRoundTrip.forget();
    pipeBytes = QUEUED_BYTES;
    open.reversed().forEach(writeQueue::putBack);
    clearOpen();
  }

  /** What would keep a run that started now from the leader, or null if nothing would. */
  @Nullable Gate closedGate() {
    if (!contact.canPropose()) {
      return contact.hasLeader() ? Gate.BEHIND : Gate.NO_LEADER;
    }
    return unreceivedBytes < pipeBytes ? null : Gate.LINK;
  }

  /** Whether a proposal should long have reached the leader. Its silence may be only a pause. */
  boolean isQueuedOnTheLink() {
    for (Offer offer : sent.values()) {
      if (offer.unreceived != null && offer.term == contact.term()) {
        long shownNanos = Math.max(contact.heardNanos(), contact.nowNanos() - LONGEST_PAUSE_NANOS);
        return shownNanos - offer.sentNanos > leastRoundTrip.nanos() + LEAST_MARGIN_NANOS;
      }
    }
    return false;
  }

  /** Zero until this leader has answered. */
  long leastRoundTripNanos() {
    return leastRoundTrip.nanos();
  }

  /** How many writes the leader is known to have, and has not answered. */
  int heldByLeader() {
    int held = 0;
    for (Offer offer : sent.values()) {
      held += offer.unreceived == null ? offer.unanswered : 0;
    }
    return held;
  }

  /**
   * Whether the open batch follows closely on others that are still under way, so that more writes
   * are likely to come within the spacing. A lone client that awaits each answer never streams.
   */
  boolean isStreaming() {
    return !open.isEmpty()
        && writeQueue.underWay() > open.size()
        && contact.nowNanos() < spacedUntilNanos + STREAMING_SPACINGS * contact.spacingNanos();
  }

  Execution.Mode modeFor(Submission write) {
    if (contact.replicaStatus().leading()) {
      boolean isPlain =
          write.onlyTerm == Submission.ANY_TERM && write.proposed == null && write.isWorthRunning;
      return isPlain ? Execution.Mode.LEADING_FLAT : Execution.Mode.LEADING;
    }
    boolean inVain = write.staleRuns >= MOST_STALE_RUNS || contact.nowNanos() < unrunUntilNanos;
    return inVain || !write.isWorthRunning ? Execution.Mode.UNRUN : Execution.Mode.EARLY;
  }

  /** Adds a finished run to the open batch, and sends that if it is full. */
  void add(Execution run) {
    Submission write = run.write;
    if (openSlots.isEmpty() != (run.prepared == null)) {
      sendOpen(); // A proposal holds bytes or slots, and never both.
    }
    if (open.isEmpty()) {
      openedNanos = write.startedNanos;
    }
    open.add(write);
    openIsUrgent |= write.wait == Write.Wait.PENDING;
    openBytes += write.chargedBytes;
    write.wasUnshipped = run.prepared != null;
    if (run.prepared != null) {
      openSlots.add(run.prepared);
    } else {
      openFlat.put(run.array, run.offset, run.length);
      if (write.procedure != null && write.proposed == null) {
        write.awaitedBytes = write.share.results.expectOne(leastRoundTrip.nanos());
      }
    }
    if (openBytes >= FULL_BYTES || open.size() >= FULL_COUNT) {
      sendOpen();
    }
  }

  /**
   * Does not let finished runs wait longer than the stretched spacing for those that follow them.
   */
  void sendOpenIfDue(long stretchNanos) {
    if (contact.nowNanos() - stretchNanos
        >= Math.max(spacedUntilNanos, openedNanos + contact.spacingNanos())) {
      sendOpen();
    }
  }

  /** Sends the open batch, if it holds anything. */
  void sendOpen() {
    if (open.isEmpty()) {
      return;
    }
    spacedUntilNanos = contact.nowNanos() + contact.spacingNanos();
    var offer = new Offer();
    sent.put(offer.number, offer);
    if (offer.number % PROPOSALS_PER_SAMPLE == 1) {
      Submission timed = open.getFirst();
      WriteStage.RUN.record(offer.sentNanos - timed.submittedNanos);
      timed.proposedNanos = offer.sentNanos;
    }
    byte[] flat = openFlat.toArray();
    var proposal =
        new Proposal(
            offer.term,
            boot,
            offer.number,
            oldest(),
            0,
            openIsUrgent,
            open.size(),
            ByteSlice.of(flat),
            List.copyOf(openSlots));
    offer.unreceived = proposal;
    unreceivedBytes += flat.length;
    offer.sentAmong = unreceivedBytes;
    offer.setDue();
    clearOpen();
    send.accept(proposal);
  }

  /** Takes a leader's answers, each of which speaks only of the proposal that it names. */
  void take(Sequenced message) {
    writeQueue.stormPace().onLeaderBusy(message.busyPercent());
    List<Submission> returned = new ArrayList<>();
    for (Sequenced.Answer answer : message.answers()) {
      Offer offer = sent.get(answer.number());
      if (offer == null) {
        continue;
      }
      noteReceived(offer);
      switch (answer) {
        case Sequenced.Received _ -> {}
        case Sequenced.Passed(_, int index, int count, long firstSeqno) -> {
          for (int i = 0; i < count; i++) {
            var id = new TxId(message.term(), firstSeqno + i);
            offer.answer(
                index + i,
                write ->
                    decided(
                        offer,
                        write,
                        new Outcome.Applied(id, Objects.requireNonNull(write.proposed), false),
                        message));
          }
        }
        case Sequenced.Decided(_, int index, Outcome outcome) ->
            offer.answer(index, write -> decided(offer, write, outcome, message));
        case Sequenced.Returned(_, int index, Sequenced.Why why) ->
            offer.answer(index, write -> returned.add(noteReturned(write, why)));
      }
    }
    chargeOvertaken();
    returned.reversed().forEach(writeQueue::putBack);
    if (message.term() == contact.term()
        && message.answers().stream().anyMatch(LargeAnswers::isLarge)) {
      send.accept(Proposal.confirmation(message.term(), boot, oldest(), message.serial()));
    }
  }

  /**
   * Deals with what earlier leaders left unanswered, once a later term has a commit and so the
   * earlier ones' logs are settled. A write is offered again only if the committed log can prove it
   * absent: either its term ended before it was sent, or it has a request ID, whose record in the
   * log stops a second offer. A leader that handed over is first given time to answer.
   */
  void recover() {
    ReplicaStatus replicaStatus = contact.replicaStatus();
    Predicate<Offer> isOrphan =
        each -> each.term < replicaStatus.committed().term() && !contact.mayStillAnswer(each.term);
    for (Offer offer : removeOldest(isOrphan)) {
      boolean absent =
          offer.afterSeqno > 0
              && replicaStatus.finalStatus(new TxId(offer.term, offer.afterSeqno + 1))
                  == TxStatus.INVALID;
      for (Submission write : leftInDoubt(offer)) {
        if (!absent) {
          write.mayHaveCommittedIn = Math.min(write.mayHaveCommittedIn, offer.term);
        }
        if (absent || write.request.requestId() != null) {
          writeQueue.putBack(write);
        } else {
          replies.fail(write, UNANSWERED);
        }
      }
    }
  }

  void giveUpOnThoseSentBy(long nanos) {
    for (Offer offer : removeOldest(each -> each.sentNanos <= nanos)) {
      leftInDoubt(offer).forEach(write -> replies.fail(write, UNANSWERED));
    }
  }

  /**
   * Sends overdue proposals again, or for one that has arrived only asks for the answers. A leader
   * that is silent may only be stalled, so it is probed first, as it is when credit has run out.
   */
  void askAgainIfDue() {
    if (!contact.hasLeader()) {
      return;
    }
    long term = contact.term();
    long nowNanos = contact.nowNanos();
    boolean probe =
        contact.isSilentFor(timeoutNanos())
            || (sent.isEmpty() && writeQueue.waiting() > 0 && writeQueue.lacksCredit());
    for (Offer offer : sent.values()) {
      if (offer.term == term && contact.heardNanos() >= offer.dueNanos) {
        offer.resent = true;
        offer.doublings++;
        offer.setDue();
        Proposal whole = offer.unreceived;
        send.accept(whole != null ? whole : Proposal.question(term, boot, offer.number, oldest()));
      }
      probe |= offer.term == term && nowNanos >= offer.dueNanos;
    }
    if (probe && nowNanos >= nextProbeNanos) {
      nextProbeNanos = nowNanos + timeoutNanos();
      send.accept(Proposal.question(term, boot, 0, oldest()));
    }
  }

  /** What the leader has passed over waits there for a key or an executor. */
  private void chargeOvertaken() {
    for (; unchargedNumber < answeredNumber; unchargedNumber++) {
      Offer earlier = sent.get(unchargedNumber);
      if (earlier != null && earlier.unreceived == null) {
        Arrays.stream(earlier.writes).filter(Objects::nonNull).forEach(Submission::chargeAsDear);
      }
    }
  }

  private void decided(Offer offer, Submission write, Outcome outcome, Sequenced message) {
    Share share = write.share;
    if (write.awaitedBytes > 0) {
      share.results.received(
          outcome instanceof Outcome.Applied applied ? applied.result().body().length() : 0);
    }
    if (outcome instanceof Outcome.Refused(var error) && error.code() == ErrorCode.OVERLOADED) {
      writeQueue.gates().addRefusal(Gate.RERUNS);
    }
    boolean ranAtLeader = ranAtLeader(write, outcome);
    if (ranAtLeader || wasOtherwiseDear(write, outcome)) {
      write.chargeAsDear();
    } else {
      share.stormSigns.onCheap(write.wasCharged);
    }
    if (ranAtLeader) {
      long heldNanos = contact.nowNanos() - offer.receivedNanos;
      share.raceWindow.onRunByLeader(
          write.unansweredAmong,
          message.busyPercent(),
          heldNanos,
          leastRoundTrip.nanos(),
          contact.nowNanos());
    } else {
      share.raceWindow.onPassed();
    }
    replies.decided(write, outcome, message.term(), message.committedSeqno());
  }

  private static boolean wasOtherwiseDear(Submission write, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Refused(var error) -> error.code() == ErrorCode.CONFLICT;
      case Outcome.Applied applied -> write.wasUnshipped && !applied.duplicate();
    };
  }

  /** A run that passes keeps the very result that was proposed, and a bound only ever declines. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean ranAtLeader(Submission write, Outcome outcome) {
    return outcome instanceof Outcome.Applied applied
        && applied.result() != write.proposed
        && !applied.duplicate()
        && !(applied.result() instanceof Result.Declined);
  }

  private Submission noteReturned(Submission write, Sequenced.Why why) {
    switch (why) {
      case NOT_TAKEN -> {}
      case STALE -> write.staleRuns++;
      case FOREIGN -> unrunUntilNanos = contact.nowNanos() + UNRUN_NANOS;
    }
    return write;
  }

  private void noteReceived(Offer offer) {
    if (offer.unreceived != null) {
      offer.dropProposal();
      offer.receivedNanos = contact.nowNanos();
      // An answer after a resend could be to either copy, and so measures nothing.
      if (!offer.resent && offer.term == contact.term()) {
        long sampleNanos = Math.max(1, contact.nowNanos() - offer.sentNanos);
        roundTrip.measure(sampleNanos);
        pipeBytes =
            leastRoundTrip.nextLimit(
                pipeBytes, QUEUED_BYTES, offer.sentAmong, sampleNanos, contact.nowNanos());
      }
      offer.doublings = 1; // Its answers may have to wait for reruns.
      offer.setDue();
    }
  }

  /** Removes the oldest proposals for as long as they match, and returns them, last first. */
  private List<Offer> removeOldest(Predicate<Offer> matches) {
    List<Offer> removed = new ArrayList<>();
    while (!sent.isEmpty() && matches.test(sent.firstEntry().getValue())) {
      removed.add(sent.pollFirstEntry().getValue());
      removed.getLast().dropProposal();
    }
    return removed.reversed();
  }

  /**
   * The writes of a removed proposal that got no answer, last first. Even an offer that was undone
   * may have shown in a current read, so none of them can be called refused any more.
   */
  private static List<Submission> leftInDoubt(Offer offer) {
    List<Submission> left = Arrays.stream(offer.writes).filter(Objects::nonNull).toList();
    left.forEach(write -> write.inDoubt = true);
    return left.reversed();
  }

  private long oldest() {
    return sent.isEmpty() ? nextNumber : sent.firstEntry().getKey();
  }

  /** How long an answer may take before it is overdue. */
  private long timeoutNanos() {
    return roundTrip.mean() == 0 ? FIRST_TIMEOUT_NANOS : roundTrip.timeout(LEAST_MARGIN_NANOS);
  }

  private void clearOpen() {
    open.clear();
    openSlots.clear();
    openBytes = 0;
    openIsUrgent = false;
    if (openFlat.size() > 2 * FULL_BYTES) {
      openFlat = new ByteWriter(2 * FULL_BYTES);
    }
    openFlat.truncate(0);
  }
}
