package io.tidemark.server.app;

import io.tidemark.api.Limits;
import io.tidemark.server.peer.Lane;
import io.tidemark.store.app.HeldVersions;
import io.tidemark.wire.v1.Peer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * What a node tells its peers of its applications and suspects, which always fits one frame.
 *
 * <p>The listed versions are complete, since a missing one would count as a wish to remove it. Of
 * the held versions, those in use come first, and others as far as there is room. A leader asks
 * about those only if it lacks them itself.
 */
public final class Announcement {
  private static final int LISTED_BYTES = 40 << 10;
  private static final int MOST_SUSPECTS = 128;

  private final Peer.Applications.Builder message;
  private int roomBytes;

  private Announcement(Peer.Applications start) {
    message = start.toBuilder();
    roomBytes = Lane.CONTROL.maxMessageBytes() - 1 - start.getSerializedSize();
  }

  public static Peer.Applications of(
      HeldVersions own, ApplicationStatuses state, Map<String, Long> suspects) {
    var start = Peer.Applications.newBuilder().putAllListed(own.listed());
    suspects.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(MOST_SUSPECTS)
        .forEach(each -> start.putSuspects(each.getKey(), each.getValue()));
    var announcement = new Announcement(start.build());
    BiPredicate<String, String> isInUse =
        (name, version) -> state.of(name).versionsInUse().contains(version);
    announcement.add(own, isInUse);
    announcement.add(own, isInUse.negate());
    return announcement.message.build();
  }

  static void requireRoomFor(Map<String, String> listed) {
    int bytes = Peer.Applications.newBuilder().putAllListed(listed).build().getSerializedSize();
    Limits.require("the size of the listed applications' names and versions", bytes, LISTED_BYTES);
  }

  private void add(HeldVersions own, BiPredicate<String, String> isWanted) {
    for (Map.Entry<String, List<String>> each : own.held().entrySet()) {
      for (String version : each.getValue()) {
        if (roomBytes > 0 && isWanted.test(each.getKey(), version)) {
          add(each.getKey(), version);
        }
      }
    }
  }

  /** Each version is charged as a whole entry, which is never less than it takes. */
  private void add(String name, String version) {
    var one = Peer.Applications.Versions.newBuilder().addHashes(version).build();
    roomBytes -= Peer.Applications.newBuilder().putHeld(name, one).build().getSerializedSize();
    if (roomBytes >= 0) {
      var earlier = message.getHeldOrDefault(name, Peer.Applications.Versions.getDefaultInstance());
      message.putHeld(name, earlier.toBuilder().mergeFrom(one).build());
    }
  }
}
