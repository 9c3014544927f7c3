package io.tidemark.server.peer;

import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.identity.NodeTls;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Knows who may be connected, and which lanes are open. */
final class Doorman {
  private final NodeTls tls;
  private final List<String> peers;
  private final String members;
  private final Predicate<Identity> revoked;
  private final Map<Lane, OpenLane> lanes = new ConcurrentHashMap<>();

  Doorman(NodeTls tls, NodeConfig config, Predicate<Identity> revoked) {
    this.tls = tls;
    this.peers = config.peers().stream().map(NodeConfig.Member::name).toList();
    this.members = Integer.toHexString(config.memberNames().hashCode());
    this.revoked = revoked;
  }

  /** A hash of the members' names, which both sides of a connection must share. */
  String members() {
    return members;
  }

  void open(OpenLane lane) {
    if (lanes.putIfAbsent(lane.lane(), lane) != null) {
      throw new IllegalStateException("the " + lane.lane() + " lane is already open");
    }
  }

  boolean isOpen(Lane lane) {
    return lanes.containsKey(lane);
  }

  OpenLane lane(Lane lane) throws IOException {
    OpenLane open = lanes.get(lane);
    if (open == null) {
      throw new IOException("this node does not serve the " + lane + " lane yet");
    }
    return open;
  }

  /** Who completed this handshake, provided that it is a peer in good standing. */
  Identity identify(SSLSession session) throws IOException {
    Identity identity = tls.identifyNode(session);
    if (!peers.contains(identity.principal().name())) {
      throw new SSLPeerUnverifiedException(identity.principal() + " is not one of the members");
    }
    if (!isInGoodStanding(identity)) {
      throw new SSLPeerUnverifiedException(
          "the certificate of " + identity.principal() + " is revoked or has expired");
    }
    return identity;
  }

  boolean isInGoodStanding(Identity identity) {
    return !revoked.test(identity) && Instant.now().isBefore(identity.expiry());
  }
}
