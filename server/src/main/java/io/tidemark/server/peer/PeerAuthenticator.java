package io.tidemark.server.peer;

import io.tidemark.server.identity.Identity;
import io.tidemark.server.identity.NodeTls;
import io.tidemark.wire.v1.Peer.Greeting;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import javax.net.ssl.SSLSession;

/** Knows who may be connected, and what they must agree on. */
final class PeerAuthenticator {
  private final NodeTls tls;
  private final Predicate<Identity> revoked;
  private final ProtocolVersions versions;
  private final long incarnation;
  private final Dismissals dismissals;
  private final Introductions introductions = new Introductions();
  private final long process = new SecureRandom().nextLong();
  private final Map<String, OpenLane> lanes = new HashMap<>();

  PeerAuthenticator(
      NodeTls tls,
      Predicate<Identity> revoked,
      ProtocolVersions versions,
      long incarnation,
      Collection<OpenLane> open) {
    this.tls = tls;
    this.revoked = revoked;
    this.versions = versions;
    this.incarnation = incarnation;
    dismissals = new Dismissals(incarnation);
    open.forEach(lane -> lanes.put(lane.lane().name(), lane));
  }

  /** The lane that a greeting asks for. */
  OpenLane lane(Greeting greeting) throws ProtocolException {
    OpenLane open = lanes.get(greeting.getLane());
    if (open == null || Integer.compareUnsigned(greeting.getStream(), open.lane().streams()) >= 0) {
      throw new ProtocolException("the stream that was asked for is not open");
    }
    return open;
  }

  Greeting greeting(String lane, int stream) {
    return dismissals
        .toAnyNode()
        .setOldestVersion(versions.oldest())
        .setNewestVersion(versions.newest())
        .setProcess(process)
        .setLane(lane)
        .setStream(stream)
        .setIntroduction(introductions.own())
        .build();
  }

  /** The version to speak with the sender of this greeting, unless the two must not talk. */
  int agreeWith(Greeting theirs) throws ProtocolException {
    if (!theirs.getRefusal().isEmpty()) {
      throw new ProtocolException("it refuses this node, because " + theirs.getRefusal());
    }
    int version =
        versions.agreeWith(
            new ProtocolVersions(theirs.getOldestVersion(), theirs.getNewestVersion()));
    if (theirs.getIncarnation() != incarnation) {
      throw new ProtocolException("the two configurations belong to different incarnations");
    }
    return version;
  }

  /** Who completed this handshake, provided that it is a node. It may be revoked. */
  Identity identify(SSLSession session) throws IOException {
    return tls.identifyNode(session);
  }

  Dismissals dismissals() {
    return dismissals;
  }

  Introductions introductions() {
    return introductions;
  }

  boolean isInGoodStanding(Identity identity) {
    return !revoked.test(identity) && Instant.now().isBefore(identity.expiry());
  }
}
