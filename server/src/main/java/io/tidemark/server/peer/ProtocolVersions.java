package io.tidemark.server.peer;

import io.tidemark.log.Membership;
import java.net.ProtocolException;

/** The versions of the peer protocol that a node speaks. */
public record ProtocolVersions(int oldest, int newest) {
  /** This build's. A release keeps the previous one's newest, so that the upgrade can roll. */
  public static final ProtocolVersions SPOKEN =
      new ProtocolVersions(Membership.OLDEST_PROTOCOL, Membership.NEWEST_PROTOCOL);

  /** The newest version that both speak. */
  int agreeWith(ProtocolVersions theirs) throws ProtocolException {
    int agreed = Math.min(newest, theirs.newest);
    if (agreed < Math.max(oldest, theirs.oldest)) {
      throw new ProtocolException(
          "versions %s and %s of the peer protocol have none in common. %s"
              .formatted(this, theirs, wayToUpgrade(theirs)));
    }
    return agreed;
  }

  private String wayToUpgrade(ProtocolVersions theirs) {
    return theirs.newest < oldest
        ? "Upgrade every node to release 0.5.0 first, or stop all nodes and upgrade them together"
        : "Upgrade one release at a time";
  }

  @Override
  public String toString() {
    return oldest == newest ? Integer.toString(newest) : oldest + " to " + newest;
  }
}
