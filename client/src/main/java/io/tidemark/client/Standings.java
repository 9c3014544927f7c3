package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Welcome;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides whether a node's word counts. Whoever holds a revoked node's key can pose as that node,
 * and only others can tell. So within the last minute another node must have spoken to this client,
 * and not called it revoked, or else two nodes must have signed a head that says as much.
 *
 * <p>No write waits for that. The evidence is renewed by pings while writes flow, and after a pause
 * it is asked for just ahead of the write, whose answer takes longer.
 */
final class Standings {
  private static final Duration LIFE = Duration.ofMinutes(1);

  /** The other nodes are pinged when so little of that time is left. */
  private static final long PING_NANOS = Duration.ofSeconds(40).toNanos();

  /** If they have not answered by the time so little is left, the node is asked for a head. */
  private static final long HEAD_NANOS = Duration.ofSeconds(30).toNanos();

  private static final long LOOK_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** Fewer addresses may be those of one voter, which rightly commits with no other node alive. */
  private static final int LEAST_NODES = 3;

  private static final class Standing {
    final String serial;
    Welcome welcome = Welcome.getDefaultInstance();
    long goodUntilNanos;
    long lookAtNanos;

    /** It said so while another vouched for it. */
    boolean isOnlyVoter;

    Standing(String serial) {
      this.serial = serial;
    }
  }

  private final Nodes nodes;
  private final SecondOpinions secondOpinions;
  private final Alarm alarm;
  private final boolean runsTheCluster;
  private final Map<Link, Standing> byLink = new HashMap<>();

  /**
   * First by the addresses that the client was given, and then by the last node in good standing.
   */
  private boolean expectsOthers;

  Standings(Settings settings, Nodes nodes, SecondOpinions secondOpinions, Alarm alarm) {
    this.nodes = nodes;
    this.secondOpinions = secondOpinions;
    this.alarm = alarm;
    runsTheCluster = settings.runsTheCluster();
    Set<URI> given = new HashSet<>(settings.nodes().values());
    given.addAll(settings.seeds());
    given.addAll(settings.secondOpinions());
    expectsOthers = given.size() >= LEAST_NODES && !settings.hasOneVoter();
  }

  void welcomed(Link link, Welcome welcome) {
    byLink.keySet().retainAll(nodes.links());
    Standing standing = byLink.get(link);
    if (standing == null || !standing.serial.equals(link.serial())) {
      standing = new Standing(link.serial());
      byLink.put(link, standing);
    }
    standing.welcome = welcome;
    standing.lookAtNanos = 0;
    others(link, standing)
        .filter(Link::isConnected)
        .map(byLink::get)
        .filter(Objects::nonNull)
        .forEach(other -> extend(other, alarm.now()));
    standing.isOnlyVoter &= voters(welcome) == 1;
    hearOthers(link, standing);
  }

  /** Those who run the cluster also take a lone node's word once they have asked it something. */
  boolean believes(Link link, boolean wasAsked) {
    Standing standing = byLink.get(link);
    return !expectsOthers
        || (runsTheCluster && wasAsked)
        || (standing != null && isGood(link, standing));
  }

  /** Call it before sending the node anything. */
  void renewIfDue(Link link) {
    Standing standing = byLink.get(link);
    if (standing == null || alarm.now() < standing.lookAtNanos || standing.serial.isEmpty()) {
      return;
    }
    standing.lookAtNanos = alarm.now() + LOOK_GAP_NANOS;
    hearOthers(link, standing);
    if (expectsOthers && nanosLeft(standing) < HEAD_NANOS) {
      checkHead(link, standing);
    }
    if (nanosLeft(standing) < PING_NANOS) {
      others(link, standing).filter(Link::isUsable).forEach(Link::ping);
    }
    if (expectsOthers && nanosLeft(standing) < HEAD_NANOS) {
      link.askForAgreedHead();
    }
  }

  /**
   * Throws unless the node's reply may be believed. Those who run the cluster must be able to ask
   * its last node, for which nobody can vouch, whatever needs no majority. Anybody may ask it how
   * it is.
   */
  void requireGood(Link link, Operation<?> operation, Reply reply) {
    boolean needsNoSecondWord =
        runsTheCluster
            ? !reply.hasWrite() && !operation.readsUnderALease()
            : reply.hasStatus() && operation.route.kind() != Route.Kind.FEED;
    if (needsNoSecondWord) {
      return;
    }
    if (!believes(link, false)) {
      throw new TidemarkException(
          reply.hasWrite() ? ErrorCode.UNKNOWN : ErrorCode.UNAVAILABLE,
          link.name()
              + " may be revoked: no other node answers, and it shows no head that another has"
              + " signed in the last minute by this machine's clock. If it is the cluster's only voter, give no other address");
    }
  }

  /** An environment that has no certificates has no revocations. */
  private boolean isGood(Link link, Standing standing) {
    if (nanosLeft(standing) > 0 || standing.isOnlyVoter || standing.serial.isEmpty()) {
      return true;
    }
    hearOthers(link, standing);
    if (nanosLeft(standing) <= 0) {
      checkHead(link, standing);
    }
    return nanosLeft(standing) > 0;
  }

  /** A node greets again at each revocation, so one that has spoken since has not heard of any. */
  private void hearOthers(Link link, Standing standing) {
    others(link, standing).forEach(other -> extend(standing, other.leadershipAtNanos()));
  }

  private void checkHead(Link link, Standing standing) {
    Bytes note = link.agreedHead;
    link.agreedHead = Bytes.EMPTY;
    if (!note.isEmpty() && link.isConnected()) {
      link.exchange()
          .connection
          .ageOfAgreement(note, standing.welcome.getRevokedSerialsList())
          .filter(age -> age.compareTo(LIFE) < 0)
          .ifPresent(age -> extend(standing, alarm.now() - (age.isNegative() ? 0 : age.toNanos())));
    }
  }

  private void extend(Standing standing, long vouchedAtNanos) {
    standing.goodUntilNanos = Math.max(standing.goodUntilNanos, vouchedAtNanos + LIFE.toNanos());
    if (nanosLeft(standing) > 0) {
      standing.isOnlyVoter = voters(standing.welcome) == 1;
      expectsOthers =
          standing.welcome.getReplicasCount() >= LEAST_NODES && voters(standing.welcome) > 1;
    }
  }

  private static long voters(Welcome welcome) {
    return welcome.getReplicasList().stream().filter(each -> !each.getNonVoter()).count();
  }

  private long nanosLeft(Standing standing) {
    return standing.goodUntilNanos - alarm.now();
  }

  /** Goes by certificates, since one machine may answer at many addresses and under many names. */
  private Stream<Link> others(Link link, Standing standing) {
    return Stream.concat(nodes.links().stream(), secondOpinions.links().stream())
        .filter(other -> !other.equals(link) && !other.lastSerial().isEmpty())
        .filter(other -> !other.lastSerial().equals(standing.serial));
  }
}
