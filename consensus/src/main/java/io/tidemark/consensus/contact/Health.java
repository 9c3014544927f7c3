package io.tidemark.consensus.contact;

import io.tidemark.consensus.host.Timing;
import org.jspecify.annotations.Nullable;

/** Whether this member's disk, its processor and its host's store keep up with its log. */
public final class Health {
  /** One of the answers of {@link #slowPart}. */
  public static final String ENGINE = "storage engine";

  /** Another. */
  public static final String PROCESSOR = "processor";

  /** A member that has been hindered for this share of the last seconds is called slow. */
  private static final double MOSTLY = 0.6;

  /** A smaller share is an engine's ordinary batching. */
  private static final double A_WHILE = 0.1;

  /** Followers' disks and the window hide slow storage for a while, so its delay grows slowly. */
  private static final int STORAGE_GRACE = 16;

  private final Timing timing;
  private final Starvation starvation;
  private final Pauses pauses;
  private final LagTimer disk;
  private final LagTimer store;

  private long applied;
  private boolean storeStuck;
  private boolean stalled;
  private long storeLag;
  private boolean stopping;
  private boolean engineBehind;
  private volatile boolean proposalsQueue;
  private long updatedAt;
  private long engineBehindAt = Timing.NEVER;
  private long drained;
  private long drainedAt;
  private boolean storageLags;
  private long storageDelay;
  private double slowShare;
  private String slowPart = "";

  public Health(Timing timing) {
    this.timing = timing;
    starvation = new Starvation(timing);
    pauses = new Pauses(timing);
    disk = new LagTimer(timing.heartbeat());
    store = new LagTimer(timing.heartbeat());
  }

  public void onApplied(long seqno, boolean stuck) {
    applied = seqno;
    storeStuck = stuck;
  }

  public void update(long durable, long last, long pausedNanos, long now) {
    updatedAt = now;
    pauses.update(pausedNanos, now);
    engineBehindAt = engineBehind && slowShare > A_WHILE ? now : engineBehindAt;
    disk.update(durable, last, now);
    store.update(applied, last, now);
    stalled = storeStuck || disk.behindFor(now) > timing.diskStall();
    storeLag = store.behindFor(now);
    measureSlowness(starvation.onStep(now), now);
  }

  /** One long pause counts for no more than a lease, so only what lasts adds up. */
  private void measureSlowness(long sinceLastStep, long now) {
    String part =
        pauses.hinder(now)
            ? PROCESSOR
            : disk.behindFor(now) > timing.slow() ? "disk" : engineBehind ? ENGINE : null;
    double weight = (double) Math.min(sinceLastStep, timing.lease()) / timing.settle();
    slowShare += weight * ((part == null ? 0 : 1) - slowShare);
    slowPart = part == null ? slowPart : part;
    // An engine that is behind but moves has only been offered too much, as the next would be.
    storageLags =
        disk.behindFor(now) > timing.slow()
            || (engineBehind && now - drainedAt > timing.patience());
    long change = Math.min(sinceLastStep, timing.lease()) / STORAGE_GRACE;
    storageDelay =
        Math.clamp(storageDelay + (storageLags ? change : -change / 2), 0, timing.diskStall());
  }

  public void onDrained(long seqno, boolean behind) {
    drainedAt = seqno == drained && engineBehind ? drainedAt : updatedAt;
    drained = seqno;
    engineBehind = behind;
  }

  /** Any thread may call this. */
  public void setProposalsQueue(boolean queue) {
    proposalsQueue = queue;
  }

  /** Whether the host's proposals queue on their way to the leader. */
  public boolean proposalsQueue() {
    return proposalsQueue;
  }

  /** What has slowed this member for most of the last seconds, such as "disk", or else null. */
  public @Nullable String slowPart() {
    return lacksProcessor() ? PROCESSOR : slowShare > MOSTLY ? slowPart : null;
  }

  /** Whether it is kept from running for so much of the time that every moment counts. */
  private boolean lacksProcessor() {
    return pauses.starve(updatedAt);
  }

  /** For how much of the last seconds the process was kept from running. */
  public double pausedShare() {
    return pauses.usualShare();
  }

  /** About how much longer banks wait under it, because of its {@link #slowPart}. */
  public long delayNanos() {
    if (lacksProcessor()) {
      return pauses.backlogNanos(updatedAt);
    }
    return storageLags && slowShare > MOSTLY && !slowPart.equals(PROCESSOR) ? storageDelay : 0;
  }

  /** About what repeated pauses of the process add to each of its answers. */
  public long pauseDelayNanos() {
    return pauses.delayNanos(updatedAt);
  }

  /**
   * Whether it is slow too often to be a cure for a slow leader. Under an import the engines fall
   * behind by turns, so that is remembered for long. Earlier pauses count in {@link #pausedShare}.
   */
  public boolean isOftenSlow() {
    return (slowShare > MOSTLY / 2 && !slowPart.equals(PROCESSOR))
        || pauses.hinder(updatedAt)
        || updatedAt - engineBehindAt < timing.probation();
  }

  public boolean isStarved(long now) {
    return starvation.isStarved(now);
  }

  long allowance(long now) {
    return starvation.allowance(now);
  }

  /** What to add to the wait for a heartbeat while this member is short of a processor. */
  public long silenceAllowance(long now) {
    return starvation.silenceAllowance(now);
  }

  public void onStopping() {
    stopping = true;
  }

  /** Whether its process is about to end, or to open its storage again. */
  public boolean stopping() {
    return stopping;
  }

  /** How much of the log the host has applied. */
  public long applied() {
    return applied;
  }

  /** Whether its log or its store has stopped taking writes, as on a hung or full disk. */
  public boolean stalled() {
    return stalled;
  }

  /** Whether clients would have to wait if this member were elected now. */
  boolean unfitToLead() {
    return stalled || storeLag > timing.lease() || lacksProcessor();
  }

  /** Whether a leader should give way: it can run nothing until it has applied its whole log. */
  public boolean holdsUpWrites() {
    return stalled || storeLag > timing.diskStall();
  }
}
