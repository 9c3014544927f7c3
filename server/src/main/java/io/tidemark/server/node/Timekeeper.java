package io.tidemark.server.node;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.replica.time.MajorityClock;
import io.tidemark.server.peer.Messages;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.peer.Topic;
import io.tidemark.wire.v1.Peer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds a {@link MajorityClock}: asks the peers for their wall clocks, and answers them. */
final class Timekeeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Timekeeper.class);
  private static final Duration NOTABLE_ERROR = Duration.ofSeconds(10);

  private final String self;
  private final Supplier<Membership> members;
  private final MajorityClock clock;
  private final Messages<Peer.Clock> lane;
  private final DutyLoop loop;
  private final RateLimiter complaints = RateLimiter.create(1.0 / 60);

  Timekeeper(
      String self,
      Supplier<Membership> members,
      MajorityClock clock,
      Peers peers,
      Consumer<Throwable> onFailure) {
    this.self = self;
    this.members = members;
    this.clock = clock;
    lane = peers.open(Topic.CLOCK, Peer.Clock.parser(), this::receive);
    loop = new DutyLoop("timekeeper", this::report, onFailure);
    loop.start();
  }

  @Override
  public void close() {
    loop.close();
  }

  /** Every member hears the clocks, but non-voters that are down must not stop the time. */
  private List<String> voters() {
    return members.get().voters().stream().map(NodeId::name).toList();
  }

  private long report() {
    for (NodeId member : members.get().members().keySet()) {
      String peer = member.name();
      if (!peer.equals(self)) {
        lane.send(peer, Peer.Clock.newBuilder().setStamp(clock.stamp()).build());
      }
    }
    clock.update(self, voters());
    Duration error = clock.error();
    if (error.abs().compareTo(NOTABLE_ERROR) > 0 && complaints.tryAcquire()) {
      LOG.warn(
          "This machine's wall clock is {} s {} the majority's, which the node goes by instead",
          error.abs().toSeconds(),
          error.isNegative() ? "behind" : "ahead of");
    }
    return MajorityClock.REPORT_INTERVAL.toNanos();
  }

  private void receive(String from, Peer.Clock message) {
    if (message.hasEpochMillis()) {
      clock.hear(from, message.getEpochMillis(), message.getStamp());
      if (message.hasSettledMillis()) {
        clock.inherit(message.getSettledMillis(), message.getStamp());
      }
      clock.update(self, voters());
      if (message.hasLedgerMillis() && clock.isKnown()) {
        clock.ledger().hear(message.getLedgerMillis());
      }
    } else if (lane != null) { // A question may come before the constructor has returned.
      Peer.Clock.Builder answer = message.toBuilder().setEpochMillis(clock.ownMillis());
      clock.settledMillis().ifPresent(answer::setSettledMillis);
      clock.ledger().reading().ifPresent(answer::setLedgerMillis);
      lane.send(from, answer.build());
    }
  }
}
