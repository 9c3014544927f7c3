package io.tidemark.consensus.replication;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.replication.Routes.Part;

/**
 * The other path that a follower is served by after it was late. If a relay's copy was late, it
 * gets the leader's own; if the leader's was, it gets a relay's. Either way it relays nothing.
 *
 * <p>The cause is usually a hiccup, so a fallback route ends soon after the follower has what it
 * lacked. One that is needed again straight afterwards lasts four times as long.
 */
final class FallbackRoute {
  private final Timing timing;
  private Part part = Part.RELAY;
  private boolean straightFailed;
  private long lackedThrough;
  private long length;
  private long until = NEVER;

  FallbackRoute(Timing timing) {
    this.timing = timing;
  }

  /**
   * @param sent the last entry that went by the old path
   * @param relapse how soon after a fallback route's end a path that is still broken would be found
   *     late
   */
  void begin(Part instead, long sent, long relapse, long now) {
    if (part == Part.RELAY) {
      length =
          now - until < relapse ? Math.min(4 * length, timing.probation()) : timing.heartbeat();
    }
    straightFailed &= instead == Part.LEAF;
    part = instead;
    lackedThrough = sent;
    until = now + length;
  }

  void advance(long received, long now) {
    if (part != Part.RELAY && received < lackedThrough) {
      until = now + length;
    } else if (now >= until) {
      part = Part.RELAY;
    }
  }

  /** Takes note that the late copy had been sent past the hubs, only to save their hop. */
  void onStraightCopyLate() {
    straightFailed = true;
  }

  /** Whether hubs are the path to try, since no relay has been late after such a copy. */
  boolean wantsRelay() {
    return part == Part.LEAF && straightFailed;
  }

  Part part() {
    return part;
  }
}
