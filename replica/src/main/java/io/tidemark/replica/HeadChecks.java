package io.tidemark.replica;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.Consensus;
import io.tidemark.consensus.history.HashCheck;
import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.Floor;
import io.tidemark.log.Log;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogReader;
import io.tidemark.log.TrimmedException;
import io.tidemark.replica.host.Environment;
import io.tidemark.replica.message.HashInquiry;
import io.tidemark.replica.status.ReplicaStatus;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Judges the heads that clients name. One that is ahead of this node waits for the node to catch
 * up, and one that has left memory is compared with the log on disk, or with the hashes that it has
 * kept of trimmed entries. If it has none, its peers are asked. No head is passed unread.
 */
public final class HeadChecks {
  static final int CAPACITY = 4096;

  private static final long PATIENCE_NANOS = 2_000_000_000;
  private static final long SWEEP_NANOS = 50_000_000;

  private static final class Check {
    final Head head;
    final @Nullable Floor proved;
    final long deadlineNanos;
    final boolean isForPeer;
    final CompletableFuture<HeadVerdict> result = new CompletableFuture<>();
    HashCheck onDisk = HashCheck.UNKNOWN;
    boolean isRead;
    boolean hasReadFailed;
    @Nullable CompletableFuture<?> inquiry;

    Check(Head head, @Nullable Floor proved, long nowNanos, boolean isForPeer) {
      this.head = head;
      this.proved = proved;
      this.deadlineNanos = nowNanos + PATIENCE_NANOS;
      this.isForPeer = isForPeer;
    }
  }

  private final Consensus consensus;
  private final Log log;
  private final Environment environment;
  private final HashInquiries inquiries;
  private final Queue<Check> arrivals = new ConcurrentLinkedQueue<>();
  private final AtomicInteger size = new AtomicInteger();
  private final List<Check> waiting = new ArrayList<>();

  /**
   * The latest heads that the log was found to contain. Every client shows its heads again at each
   * change of leader, and its requests would wait for seconds if they were all read from disk.
   */
  private final SequencedSet<Head> contained = new LinkedHashSet<>();

  private long lastAppliedSeqno;
  private @Nullable Check reading;
  private long nextSweepNanos = Long.MIN_VALUE;

  HeadChecks(
      String self, Consensus consensus, Log log, Environment environment, LongSupplier clock) {
    this.consensus = consensus;
    this.log = log;
    this.environment = environment;
    inquiries =
        new HashInquiries(
            self,
            consensus,
            environment,
            head -> submit(new Check(head, null, clock.getAsLong(), /* isForPeer= */ true)));
  }

  /**
   * Queues a head for the next step. Any thread may call.
   *
   * @param proved the floor that it sets, or null if it is only a client's claim
   */
  public CompletableFuture<HeadVerdict> submit(Head head, @Nullable Floor proved, long nowNanos) {
    return submit(new Check(head, proved, nowNanos, /* isForPeer= */ false));
  }

  private CompletableFuture<HeadVerdict> submit(Check check) {
    if (size.incrementAndGet() > CAPACITY) {
      size.decrementAndGet();
      return CompletableFuture.failedFuture(
          TidemarkException.overloaded(
              "too many heads wait to be checked on this node", Duration.ofMillis(100)));
    }
    arrivals.add(check);
    return check.result;
  }

  void receive(String from, HashInquiry message) {
    inquiries.receive(from, message);
  }

  /** Gives consensus the proofs that have arrived. Call it before consensus advances. */
  void takeArrivals() {
    for (Check check = arrivals.poll(); check != null; check = arrivals.poll()) {
      waiting.add(check);
      show(check);
    }
  }

  private void show(Check check) {
    if (check.proved != null) {
      consensus.show(check.proved, check.onDisk);
    }
  }

  /** Answers what is settled. Call it once the step's standing is published. */
  void answer(ReplicaStatus replicaStatus, long nowNanos) {
    boolean sweeps = nowNanos >= nextSweepNanos;
    if (sweeps && !waiting.isEmpty()) {
      nextSweepNanos = nowNanos + SWEEP_NANOS;
      inquiries.expire(nowNanos);
    }
    long applied = replicaStatus.committed().seqno();
    if (applied < lastAppliedSeqno) {
      contained.clear(); // The log has been replaced.
    }
    lastAppliedSeqno = applied;
    waiting.removeIf(
        check ->
            (sweeps || check.head.id().seqno() <= applied)
                && tryAnswer(check, replicaStatus, nowNanos));
  }

  private boolean tryAnswer(Check check, ReplicaStatus replicaStatus, long nowNanos) {
    long seqno = check.head.id().seqno();
    HeadVerdict verdict = judge(check);
    if (verdict.isHeld() && seqno > replicaStatus.committed().seqno()) {
      verdict = HeadVerdict.AHEAD; // A read would not include it yet.
    }
    boolean isOnDisk = verdict == HeadVerdict.TOO_OLD && !check.isRead;
    boolean awaitsDisk = isOnDisk && !check.hasReadFailed;
    if (awaitsDisk && reading == null) {
      read(check);
    }
    if ((awaitsDisk || verdict == HeadVerdict.AHEAD) && nowNanos < check.deadlineNanos) {
      return false;
    }
    if (check.equals(reading)) {
      reading = null;
    }
    if (verdict == HeadVerdict.TOO_OLD
        && check.isRead
        && !check.isForPeer
        && !inquiry(check, replicaStatus, nowNanos).isDone()) {
      return false;
    }
    if (verdict == HeadVerdict.CONTAINED) {
      remember(check.head);
    }
    size.decrementAndGet();
    if (isOnDisk) {
      check.result.completeExceptionally(unread(check));
    } else {
      check.result.complete(verdict);
    }
    return true;
  }

  private CompletableFuture<?> inquiry(Check check, ReplicaStatus replicaStatus, long nowNanos) {
    if (check.inquiry == null) {
      check.inquiry =
          inquiries
              .ask(check.head, replicaStatus.committedHead(), nowNanos)
              .thenAccept(
                  found -> {
                    if (found != HashCheck.UNKNOWN) {
                      check.onDisk = found;
                      show(check);
                    }
                  });
    }
    return check.inquiry;
  }

  private void remember(Head head) {
    if (contained.add(head) && contained.size() > CAPACITY) {
      contained.removeFirst();
    }
  }

  private static TidemarkException unread(Check check) {
    return TidemarkException.unavailable(
        "this node could not compare your head %s with its log (%s); try again, or ask another"
            .formatted(
                check.head.id(), check.hasReadFailed ? "a read failed" : "its disk is busy"));
  }

  private HeadVerdict judge(Check check) {
    HeadVerdict verdict = consensus.judge(check.head, check.onDisk);
    boolean isRemembered =
        verdict == HeadVerdict.TOO_OLD
            && check.proved == null
            && !check.isRead
            && !check.equals(reading)
            && contained.contains(check.head);
    return isRemembered ? HeadVerdict.CONTAINED : verdict;
  }

  /** One read at a time, so that old heads cannot take all of the threads that reruns need. */
  private void read(Check check) {
    reading = check;
    var found = new AtomicReference<>(HashCheck.UNKNOWN);
    var failed = new AtomicBoolean();
    // Before a new checkpoint, the disk may still have entries that were never committed.
    boolean isTrimmed = check.head.id().seqno() < log.base().seqno();
    environment.offload(
        () -> {
          try {
            LogReader disk = environment.logReader();
            found.set(isTrimmed ? compareTrimmed(check.head, disk) : compare(check.head, disk));
          } catch (DamagedLogException | UncheckedIOException | IllegalArgumentException _) {
            failed.set(true);
          }
        },
        () -> {
          check.onDisk = Objects.requireNonNull(found.get());
          check.hasReadFailed = failed.get();
          check.isRead = !check.hasReadFailed;
          show(check);
          if (check.result.isDone() && judge(check) == HeadVerdict.CONTAINED) {
            remember(check.head); // So that a disk which is always late still lets the retry pass.
          }
        });
  }

  private static HashCheck compare(Head head, LogReader disk) {
    long seqno = head.id().seqno();
    try {
      List<LogEntry> next = disk.read(seqno, 0);
      return !next.isEmpty() && next.getFirst().firstSeqno() <= seqno
          ? HashCheck.DIFFERS
          : HashCheck.of(head, disk.positionAt(seqno));
    } catch (TrimmedException _) {
      return compareTrimmed(head, disk);
    }
  }

  private static HashCheck compareTrimmed(Head head, LogReader disk) {
    return disk.trimmedAround(head.id().seqno())
        .map(block -> block.has(head.logHash()) ? HashCheck.SAME : HashCheck.DIFFERS)
        .orElse(HashCheck.UNKNOWN);
  }
}
