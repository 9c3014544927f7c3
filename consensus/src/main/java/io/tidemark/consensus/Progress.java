package io.tidemark.consensus;

import static io.tidemark.consensus.Consensus.NEVER;

import io.tidemark.api.Check;
import io.tidemark.consensus.message.Message.Ack;
import io.tidemark.consensus.message.Message.Grant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one follower has told this leader. All of it belongs to one boot, and goes with that. */
final class Progress {
  private final Contact contact;
  private final ReplicatedLog log;
  private final Pipeline pipeline;
  private final Ration ration;
  private final LagTimer lag;

  private @Nullable Ack latest;
  private long heardAt = NEVER;
  private long durable;
  private long bootEntry;
  private long anchorTerm;

  /** Starts from the guess that the follower holds exactly what the new leader does. */
  Progress(Contact contact, Member member, long now) {
    this.contact = contact;
    log = member.log();
    lag = new LagTimer(member.timing().heartbeat());
    pipeline = new Pipeline(log.last().seqno(), member.settings().inFlightBytes(), now);
    ration = new Ration(member.settings(), member.timing(), now);
    anchorTerm = member.standing().term() - 1;
  }

  /** Takes an acknowledgement of this term, unless a later one has overtaken it. */
  boolean accept(Ack ack, long now) {
    if (latest != null) {
      // Boot IDs have no order, so it is the leader's own rounds that tell which boot is the later.
      boolean sameBoot = ack.from().boot() == boot();
      boolean later =
          ack.round() > latest.round()
              || (sameBoot && ack.round() == latest.round() && ack.stamp() >= latest.stamp());
      if (!later) {
        return false;
      }
      if (!sameBoot) {
        durable = 0;
        bootEntry = 0;
        pipeline.forget();
      }
    }
    latest = ack;
    heardAt = now;
    if (ack.aligned()) {
      Check.that(log.contains(ack.last()), "an aligned log is a prefix", ack, log.last());
      durable = Math.max(durable, ack.durable());
      lag.update(durable, log.last().seqno(), now);
    } else {
      anchorTerm = ack.last().term();
    }
    return true;
  }

  /** The part of a heartbeat that is for this boot, given when the leader's lease ends. */
  @Nullable Grant grant(long leaseUntil, boolean decisive) {
    if (latest == null) {
      return null;
    }
    // The follower took its stamp before heardAt, so counting from there errs on the short side.
    long leaseNanos = Math.max(0, leaseUntil - heardAt);
    Optional<Long> hash = log.hashAt(durable);
    return new Grant(
        boot(),
        bootEntry,
        latest.stamp(),
        leaseNanos,
        hash.isPresent() ? durable : 0,
        hash.orElse(0L),
        decisive);
  }

  String name() {
    return contact.name();
  }

  Contact contact() {
    return contact;
  }

  Pipeline pipeline() {
    return pipeline;
  }

  Ration ration() {
    return ration;
  }

  long boot() {
    return latest == null ? 0 : latest.from().boot();
  }

  boolean confirmed() {
    return latest != null && latest.confirmed();
  }

  /** The latest round that it has acknowledged. */
  long round() {
    return latest == null ? NEVER : latest.round();
  }

  /** How much of the leader's log is on its disk. */
  long durable() {
    return durable;
  }

  /** The term that its log is thought to end in. */
  long anchorTerm() {
    return anchorTerm;
  }

  boolean awaitsBootEntry() {
    return latest != null && !latest.confirmed() && bootEntry == 0;
  }

  void admitAt(long seqno) {
    bootEntry = seqno;
  }

  boolean heardWithin(long nanos, long now) {
    return now - heardAt < nanos;
  }

  /** Whether it could take over: confirmed, and with a disk at most {@code nanos} behind. */
  boolean keepsUp(long nanos, long now) {
    return confirmed() && lag.behindFor(now) < nanos;
  }
}
