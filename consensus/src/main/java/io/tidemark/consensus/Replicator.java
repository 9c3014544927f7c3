package io.tidemark.consensus;

import io.tidemark.consensus.message.Message.Ack;
import io.tidemark.consensus.message.Message.Append;
import io.tidemark.consensus.message.Message.Gap;
import io.tidemark.log.Entry;
import java.util.ArrayList;
import java.util.List;

/**
 * Ships a leader's entries without waiting for acknowledgements. Followers that are at the same
 * place share one message; one that has fallen out of memory is served from disk, by itself.
 *
 * <p>The bulk lane reorders and may be slow, so nothing is sent twice merely for being late. When a
 * follower stops advancing, the gaps that it reports get one more copy. If it reports none, the
 * last message is repeated, which exposes any. Only after a long wait does all of it go again.
 *
 * <p>While commits go on without a follower, it catches up on a {@link Ration}.
 */
final class Replicator {
  /** The most messages that one acknowledgement causes to be sent again. */
  private static final int REPAIR_MESSAGES = 32;

  private final Member member;
  private final ReplicatedLog log;
  private final Followers followers;
  private long newestSent;
  private long writtenBytes;
  private long committed;
  private long committedAt = Consensus.NEVER;

  Replicator(Member member, Followers followers) {
    this.member = member;
    this.followers = followers;
    log = member.log();
  }

  /** Sends what there is room for, and says whether that included the newest entry. */
  boolean send(long now) {
    if (log.committed().seqno() > committed) {
      committed = log.committed().seqno();
      committedAt = now;
    }
    boolean newest = false;
    for (Progress follower : followers.all()) {
      Pipeline pipeline = follower.pipeline();
      while (pipeline.hasRoom() && pipeline.sent() < log.last().seqno() && isDue(follower, now)) {
        if (!log.inMemoryAfter(pipeline.sent())) {
          readFromDisk(follower, pipeline.sent(), now);
          break;
        }
        sendToAllAt(pipeline.sent(), now);
        newest |= pipeline.sent() == log.last().seqno();
      }
    }
    return newest;
  }

  private boolean isDue(Progress follower, long now) {
    return follower.pipeline().sent() >= committed
        || now - committedAt > member.timing().heartbeat()
        || follower.ration().allows(writtenBytes, now)
        || isMissed(follower, now);
  }

  /**
   * Whether commits go the long way round for want of a follower that has only just fallen behind.
   * One that was away for long has too much to catch up on to be given it all at once.
   */
  private boolean isMissed(Progress follower, long now) {
    Timing timing = member.timing();
    if (!follower.keepsUp(timing.commitStall(), now)) {
      return false;
    }
    long near = followers.majorityTrip(_ -> true, now) + timing.ackSlack();
    return follower.contact().roundTrip(now) < near
        && followers.majorityTrip(other -> other.pipeline().sent() >= committed, now) > near;
  }

  private void noteSent(Progress follower, List<Entry> entries, long now) {
    if (follower.pipeline().sent() < committed) {
      follower.ration().spend(Pipeline.weight(entries));
    }
    follower.pipeline().onSent(entries, now);
    if (follower.pipeline().sent() > newestSent) {
      newestSent = follower.pipeline().sent();
      writtenBytes += Pipeline.weight(entries);
    }
  }

  private void sendToAllAt(long seqno, long now) {
    List<Entry> entries = log.messageAfter(seqno);
    var to = new ArrayList<String>(followers.all().size());
    for (Progress follower : followers.all()) {
      if (follower.pipeline().hasRoom() && follower.pipeline().sent() == seqno) {
        noteSent(follower, entries, now);
        to.add(follower.name());
      }
    }
    ship(to, entries);
  }

  void onRead(Progress follower, List<Entry> entries, long now) {
    Pipeline pipeline = follower.pipeline();
    long after = entries.getFirst().firstSeqno() - 1;
    if (after == pipeline.sent() && pipeline.hasRoom()) {
      noteSent(follower, entries, now);
      ship(List.of(follower.name()), entries);
    } else if (after < pipeline.sent() && after >= pipeline.repaired()) {
      pipeline.onRepaired(resend(follower, entries, pipeline.sent()));
    }
  }

  void onAck(Progress follower, Ack ack, long now) {
    Pipeline pipeline = follower.pipeline();
    Timing timing = member.timing();
    pipeline.onAck(ack.last().seqno(), ack.durable(), now);
    if (pipeline.timeOut(ack.round(), timing.patience(), now)) {
      return;
    }
    long stuck = pipeline.stuckFor(ack.round());
    // TCP mends a lost packet in about one round trip, so wait for longer than that.
    if (stuck > timing.heartbeat()
        && stuck
            > timing.heartbeat() + Math.min(follower.contact().roundTrip(now), timing.poll())) {
      if (ack.gaps().isEmpty()) {
        pipeline
            .probe()
            .filter(last -> log.inMemoryAfter(last.after()))
            .ifPresent(last -> resend(follower, log.messageAfter(last.after()), last.through()));
      } else {
        repair(follower, ack.gaps(), now);
      }
    }
  }

  private void repair(Progress follower, List<Gap> gaps, long now) {
    Pipeline pipeline = follower.pipeline();
    int messagesLeft = REPAIR_MESSAGES;
    for (Gap gap : gaps) {
      long after = Math.max(gap.after(), pipeline.repaired());
      long through = Math.min(gap.through(), pipeline.sent());
      while (after < through && messagesLeft-- > 0) {
        if (!log.inMemoryAfter(after)) {
          readFromDisk(follower, after, now);
          return;
        }
        after = resend(follower, log.messageAfter(after), through);
        pipeline.onRepaired(after);
      }
    }
  }

  /** Sends those of the entries again that begin by {@code through}, and returns where they end. */
  private long resend(Progress follower, List<Entry> entries, long through) {
    List<Entry> missing = entries.stream().takeWhile(e -> e.firstSeqno() <= through).toList();
    ship(List.of(follower.name()), missing);
    return missing.getLast().lastSeqno();
  }

  /**
   * Below the base there is nothing to read: heartbeats tell the follower to fetch a checkpoint.
   */
  private void readFromDisk(Progress follower, long after, long now) {
    if (after >= log.base()) {
      member.reads().start(follower.name(), after, now);
    }
  }

  private void ship(List<String> to, List<Entry> entries) {
    long term = member.standing().term();
    member.host().sendBulk(to, new Append(member.origin(), term, log.committed().seqno(), entries));
  }
}
