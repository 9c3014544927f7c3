package io.tidemark.server.replica;

import io.tidemark.api.TxId;
import io.tidemark.consensus.Consensus;
import io.tidemark.consensus.Host;
import io.tidemark.consensus.Settings;
import io.tidemark.consensus.message.Message;
import io.tidemark.log.Entry;
import io.tidemark.log.Log;
import io.tidemark.log.LogPosition;
import io.tidemark.log.WitnessState;
import io.tidemark.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The core thread's duty cycle. The owner passes in whatever has arrived and then calls {@link
 * #step}, after every input and at least every five milliseconds. Only {@link #standing} may be
 * called from another thread.
 */
public final class Replica {
  /** About a second of market close. */
  private static final long FAR_BEHIND_VERSIONS = 100_000;

  private final Log log;
  private final Environment environment;
  private final LongSupplier clock;
  private final List<Runnable> outbox = new ArrayList<>();
  private final Applier applier;
  private final Consensus consensus;
  private final WritePath writes;
  private final Inquiries inquiries;
  private final Vouching vouching;
  private final Watches watches = new Watches();
  private final Reporter reporter;

  private long catchUpSeqno = Long.MAX_VALUE;
  private volatile Standing standing;
  private volatile boolean farBehind;

  /**
   * Starts on a recovered log that {@link #fits} the store's position.
   *
   * @param clock monotonic nanoseconds that count suspended time
   */
  public Replica(
      Settings settings,
      Log log,
      Store store,
      @Nullable WitnessState witness,
      Environment environment,
      LongSupplier clock,
      RandomGenerator random) {
    this.log = log;
    this.environment = environment;
    this.clock = clock;
    applier = new Applier(log, store, environment, clock);
    consensus = new Consensus(settings, log, store.head(), witness, new Outlet(), clock, random);
    writes = new WritePath(consensus, log, store, environment);
    inquiries = new Inquiries(random.nextLong() >>> 2, this::sendLater);
    vouching = new Vouching(consensus, this::sendLater);
    reporter = new Reporter(consensus, store, applier, writes);
    standing = currentStanding();
  }

  /**
   * Whether a recovered log continues from an engine's position. If it does not, one of them is
   * damaged or was restored alone, and the node must start empty.
   */
  public static boolean fits(Log log, TxId engine) {
    return log.base().seqno() <= engine.seqno()
        && engine.seqno() <= log.last().seqno()
        && log.terms().termAt(engine.seqno()) == engine.term();
  }

  public Standing standing() {
    return standing;
  }

  public void receive(Message message) {
    consensus.receive(message);
  }

  public void receive(String from, Inquiry message) {
    switch (message) {
      case Inquiry.Ask ask -> vouching.add(from, ask);
      case Inquiry.Vouch vouch -> inquiries.answer(vouch);
    }
  }

  /** Answers {@link Environment#readLog}. */
  public void logRead(Host.LogRead read, List<Entry> entries) {
    if (read.member().equals(Applier.READER)) {
      applier.logRead(read, entries);
    } else {
      consensus.logRead(read, entries);
    }
  }

  /**
   * Does all that is due, publishes the standing, and then sends and answers.
   *
   * @return how long the owner may wait for input before the next step, in nanoseconds
   */
  public long step() {
    consensus.advance();
    boolean behind = applier.follow(consensus.committed());
    if (writes.sequence(clock.getAsLong())) {
      consensus.advance();
      behind = applier.follow(consensus.committed());
    }
    if (applier.stuck(clock.getAsLong())) {
      consensus.giveWay();
    }
    vouching.beginRounds();

    Standing now = currentStanding();
    standing = now;
    farBehind = consensus.announcedSeqno() - now.applied().seqno() > FAR_BEHIND_VERSIONS;

    long nowNanos = clock.getAsLong();
    vouching.answer(now, nowNanos);
    inquiries.ask(now.leader(), nowNanos);
    outbox.forEach(Runnable::run);
    outbox.clear();
    writes.answer(now);
    watches.answer(now, nowNanos);
    applier.answered();
    reporter.observe(now);
    return behind ? 0 : writes.idleNanos(nowNanos);
  }

  /**
   * Stops using the store so that its engine can be replaced by a fetched checkpoint, unless the
   * log has reached that position meanwhile.
   *
   * @return whether to go on: call {@link Store#beginReset}, replace the engine, then call {@link
   *     #finishInstall}
   */
  public boolean beginInstall(TxId checkpoint) {
    if (applier.suspended() || !consensus.wants(checkpoint)) {
      return false;
    }
    applier.suspend();
    catchUpSeqno = Long.MAX_VALUE;
    standing = currentStanding();
    return true;
  }

  /** Goes on from the checkpoint that the engine now holds. */
  public void finishInstall(LogPosition checkpoint) {
    if (consensus.wants(checkpoint.id())) {
      consensus.install(checkpoint);
    }
    applier.restart();
  }

  /** Followers that are catching up need the log after this sequence number. */
  public long logNeededAfter() {
    return consensus.neededAfter();
  }

  public Report report() {
    return reporter.report(standing, clock.getAsLong());
  }

  /** Any thread may ask. */
  boolean farBehind() {
    return farBehind;
  }

  Consensus consensus() {
    return consensus;
  }

  WritePath writes() {
    return writes;
  }

  Inquiries inquiries() {
    return inquiries;
  }

  Watches watches() {
    return watches;
  }

  private Standing currentStanding() {
    long leaseEndNanos = consensus.leaseUntilNanos();
    // A restart forgets the watermark, and may lose an unsynced tail that it knew to be committed.
    // Serving waits until it is back at what a leader in office has announced, so it never falls.

    if (catchUpSeqno == Long.MAX_VALUE
        && !applier.suspended()
        && clock.getAsLong() < leaseEndNanos) {
      catchUpSeqno = Math.max(consensus.committed().seqno(), consensus.announcedSeqno());
    }
    TxId applied = applier.applied();
    // A leader's window speaks for the cluster only if it holds the whole log.
    boolean partial = consensus.isLeader() && !applied.equals(log.last());
    return new Standing(
        consensus.term(),
        consensus.leader(),
        consensus.isLeader(),
        consensus.confirmed() && applier.committed().seqno() >= catchUpSeqno,
        applied,
        applier.committed(),
        log.terms(),
        applier.newest(),
        partial ? Long.MIN_VALUE : leaseEndNanos);
  }

  private void sendLater(String to, Inquiry message) {
    outbox.add(() -> environment.send(to, message));
  }

  /** Holds the core's messages back until the step's standing is published. */
  private final class Outlet implements Host {
    @Override
    public void send(String to, Message.Control message) {
      outbox.add(() -> environment.send(to, message));
    }

    @Override
    public void sendBulk(List<String> to, Message.Bulk message) {
      outbox.add(() -> environment.sendBulk(to, message));
    }

    @Override
    public void witness(WitnessState state) {
      environment.witness(state);
    }

    @Override
    public void truncated(TxId last) {
      writes.abandon();
      applier.rollBack(last);
    }

    @Override
    public void readLog(LogRead read) {
      environment.readLog(read);
    }

    @Override
    public void checkpointNeeded(String source, long throughSeqno) {
      environment.checkpointNeeded(source, throughSeqno);
    }

    @Override
    public void note(String event) {
      environment.note(event);
    }
  }
}
