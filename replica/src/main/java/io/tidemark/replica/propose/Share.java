package io.tidemark.replica.propose;

import io.tidemark.replica.flow.AwaitedResults;
import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.flow.QueuedWrites;
import io.tidemark.replica.flow.RaceWindow;
import io.tidemark.replica.flow.StormSigns;
import org.jspecify.annotations.Nullable;

/** What one identity has in a proposer. Only its public methods may be called without its lock. */
public final class Share implements QueuedWrites {
  /**
   * How many writes an identity may have standing in queues behind the executors, beyond those that
   * its rate keeps under way when nothing queues. At 100,000 a second, that delays others by 10 ms.
   */
  static final int QUEUED_WRITES = 1024;

  /** Its runs on executors. */
  int running;

  /** Its writes that have left the queue and are not final. */
  int underWay;

  /** Those of them that the leader has not answered. */
  int unanswered;

  /** How many may be under way, while other identities write too. */
  long allowance = QUEUED_WRITES;

  final RaceWindow raceWindow = new RaceWindow();
  final StormSigns stormSigns = new StormSigns();
  final AwaitedResults results = new AwaitedResults();

  /** The credit that its writes hold. */
  long chargedBytes;

  /** The size of its results that wait for their final status. */
  long resultBytes;

  /** What its last run came to, which is charged for the next until that is known. */
  long lastRunBytes;

  /** How long its last run took, from which the length of a batch is estimated. */
  long lastRunNanos;

  /** What its waiting writes were last seen to wait for. */
  @Nullable Gate heldBy;

  private volatile long queuedBytes;

  /** Set when its oldest waiting write is found to be late, and cleared when none waits. */
  volatile boolean late;

  /** Whether that write was very late when it was last looked at, and some still wait. */
  volatile boolean veryLate;

  private final ElectionBacklog electionBacklog;

  Share(ElectionBacklog electionBacklog) {
    this.electionBacklog = electionBacklog;
  }

  @Override
  public boolean isCatchingUp() {
    return electionBacklog.drawsIn();
  }

  @Override
  public long queuedBytes() {
    return queuedBytes;
  }

  @Override
  public boolean isLate() {
    return late;
  }

  @Override
  public boolean isOverloaded() {
    return veryLate && !isCatchingUp();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Written only under the proposer's lock.
  void addQueued(long bytes) {
    queuedBytes += bytes;
    if (late && queuedBytes == 0) {
      late = false;
      veryLate = false;
    }
  }
}
