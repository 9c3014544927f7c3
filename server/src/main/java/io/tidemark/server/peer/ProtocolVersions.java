package io.tidemark.server.peer;

import io.tidemark.log.Membership;
import java.net.ProtocolException;

/** The versions of the peer protocol that a node speaks. Release 0.1.0 spoke only version 3. */
public record ProtocolVersions(int oldest, int newest) {
  /** This build's. A release keeps the previous one's newest, so that the upgrade can roll. */
  public static final ProtocolVersions SPOKEN =
      new ProtocolVersions(Membership.FIRST_PROTOCOL, Membership.NEWEST_PROTOCOL);

  /** The newest version that both speak. */
  int agreeWith(ProtocolVersions theirs) throws ProtocolException {
    int agreed = Math.min(newest, theirs.newest);
    if (agreed < Math.max(oldest, theirs.oldest)) {
      throw new ProtocolException(
          "versions %s and %s of the peer protocol have none in common. Upgrade one release at a time"
              .formatted(this, theirs));
    }
    return agreed;
  }

  @Override
  public String toString() {
    return oldest == newest ? Integer.toString(newest) : oldest + " to " + newest;
  }
}
