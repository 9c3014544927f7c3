package io.tidemark.server.node;

import com.google.common.collect.Maps;
import io.tidemark.api.TidemarkException;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.Report;
import io.tidemark.server.app.Announcement;
import io.tidemark.server.app.ApplicationStatuses;
import io.tidemark.server.app.CallQuarantine;
import io.tidemark.server.app.Deployer;
import io.tidemark.server.app.JarExchange;
import io.tidemark.server.peer.Messages;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.peer.Topic;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.app.DeployedCatalogs;
import io.tidemark.store.app.Deployment;
import io.tidemark.store.app.HeldVersions;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.txn.Operation;
import io.tidemark.wire.v1.ApplicationStatus;
import io.tidemark.wire.v1.Peer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a {@link Deployer} its thread, and tells the peers which versions this node holds, and
 * which calls it suspects.
 */
final class Deploying implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Deploying.class);

  private final String self;
  private final Supplier<List<String>> members;
  private final DeployedCatalogs catalogs;
  private final JarExchange jars;
  private final CallQuarantine quarantine;
  private final Store store;
  private final DutyLoop loop;
  private final Deployer deployer;
  private final Messages<Peer.Applications> lane;
  private final ReplicaService replica;
  private volatile List<String> voters;
  private volatile ApplicationStatuses known = ApplicationStatuses.UNREAD;
  private long nextTellingNanos = BootClock.nowNanos();

  Deploying(
      String self,
      Supplier<List<String>> members,
      DeployedCatalogs catalogs,
      JarExchange jars,
      CallQuarantine quarantine,
      Store store,
      ReplicaService replica,
      Peers peers,
      Consumer<Throwable> onFailure) {
    this.self = self;
    this.members = members;
    this.voters = members.get();
    this.replica = replica;
    this.catalogs = catalogs;
    this.jars = jars;
    this.quarantine = quarantine;
    this.store = store;
    loop = new DutyLoop("deployer", this::check, onFailure);
    deployer = new Deployer(self, store, catalogs, replica, loop::wake, BootClock.nowNanos());
    lane = peers.open(Topic.APPLICATIONS, Peer.Applications.parser(), this::hear);
    loop.start();
  }

  /** As of the last check. It never waits for the disk. */
  List<ApplicationStatus> statuses() {
    return deployer.describe(known, voters, BootClock.nowNanos());
  }

  @Override
  public void close() {
    loop.close();
  }

  private void hear(String peer, Peer.Applications said) {
    var held = Maps.transformValues(said.getHeldMap(), each -> List.copyOf(each.getHashesList()));
    quarantine.hear(peer, said.getSuspectsMap());
    deployer.hear(peer, new HeldVersions(said.getListedMap(), held), BootClock.nowNanos());
  }

  /** Any thread. */
  synchronized void tellPeers() {
    var message = Announcement.of(catalogs.library().holdings(), known, quarantine.own());
    for (String member : members.get()) {
      if (!member.equals(self)) {
        lane.send(member, message);
      }
    }
  }

  private void noteVoters(Report report) {
    voters =
        report.members().stream()
            .filter(member -> member.suffrage().votes())
            .map(member -> member.node().name())
            .toList();
  }

  private long check() {
    long nowNanos = BootClock.nowNanos();
    if (nowNanos - nextTellingNanos >= 0) {
      nextTellingNanos = nowNanos + Deployer.INTERVAL.toNanos();
      tellPeers();
      var _ = replica.report().thenAccept(this::noteVoters);
    }
    try {
      jars.fetch(store);
      deployer.check(voters, this::nextJarStep, nowNanos);
      readStatuses();
    } catch (TidemarkException | EngineException e) {
      LOG.debug("The applications will be checked again: {}", e.getMessage());
    }
    return Deployer.INTERVAL.toNanos();
  }

  private void readStatuses() {
    try (Snapshot committed = store.committedSnapshot()) {
      ApplicationStatuses now = ApplicationStatuses.read(catalogs, committed);
      now.deployments().forEach((name, after) -> log(name, known.of(name), after));
      known = now;
    }
  }

  private @Nullable Operation nextJarStep(Snapshot head) {
    return jars.nextStep(head, catalogs.deployments(head).values());
  }

  private static void log(String name, Deployment before, Deployment after) {
    if (!after.active().equals(before.active())) {
      LOG.info(
          "The active version of {} is {}",
          name,
          after.active().isEmpty() ? "none" : after.active());
    }
    if (after.refused() != null && !after.refused().equals(before.refused())) {
      LOG.warn(
          "Version {} of {} is refused: {}",
          after.refused().version(),
          name,
          after.refused().reason());
    }
  }
}
