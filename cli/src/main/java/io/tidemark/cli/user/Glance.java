package io.tidemark.cli.user;

import io.tidemark.api.TxId;
import io.tidemark.cli.slowness.Pace;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Vitals;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All that the console shows at one moment.
 *
 * @param cluster null if no node answers
 * @param banks the busiest
 * @param feeds those that are furthest behind
 * @param rollbacks the latest, newest first
 * @param history the last minutes, oldest first
 */
record Glance(
    @Nullable ClusterStatus cluster,
    List<Replica> replicas,
    List<Link> links,
    List<Top.Writes> banks,
    List<HotKey> hotKeys,
    List<FeedLag> feeds,
    List<Rollback> rollbacks,
    List<Moment> history) {

  /**
   * One node's versions.
   *
   * @param pending those beyond its watermark that may still commit
   * @param invalid those that a later leader has ruled out, although this node still holds them
   */
  record Replica(
      ClusterStatus.Node node,
      String note,
      long pending,
      long invalid,
      int pins,
      @Nullable TxId oldestPin) {
    static Replica of(ClusterStatus.Node node, @Nullable NodeStatus answer, long invalid) {
      NodeStatus said = Objects.requireNonNullElse(answer, NodeStatus.getDefaultInstance());
      return new Replica(
          node,
          ClusterStatus.note(node),
          Math.max(0, said.getPending() - invalid),
          invalid,
          said.getPins(),
          said.hasOldestPin() ? Wire.txId(said.getOldestPin()) : null);
    }
  }

  /** The quickest round trip between two regions' nodes. */
  record Link(String from, String to, double roundTripMs, double usualMs) {
    static List<Link> between(Map<String, Vitals> nodes, Map<String, String> regions) {
      Map<String, Link> quickest = new TreeMap<>();
      nodes.forEach(
          (node, vitals) -> {
            for (Vitals.Link link : vitals.getLinksList()) {
              String one = regions.get(node);
              String other = regions.get(link.getPeer());
              if (one != null && other != null && !one.equals(other)) {
                Link seen = of(one, other, link);
                quickest.merge(
                    seen.from + "/" + seen.to,
                    seen,
                    (a, b) -> a.roundTripMs <= b.roundTripMs ? a : b);
              }
            }
          });
      return List.copyOf(quickest.values());
    }

    private static Link of(String one, String other, Vitals.Link link) {
      return one.compareTo(other) > 0
          ? of(other, one, link)
          : new Link(
              one,
              other,
              Pace.round(link.getRoundTripMicros() / 1000.0),
              Pace.round(link.getUsualMicros() / 1000.0));
    }
  }

  /** The key is null if the caller may not read it. */
  record HotKey(String table, @Nullable String key, long losses) {}

  /** The time is null if that was before the console began. */
  record Rollback(@Nullable Long atMs, String node, long versions, double millis) {}

  /**
   * A point of the plots.
   *
   * @param writes null unless some node answered both then and just before
   * @param pending the most on any node, as is {@code invalid}
   */
  record Moment(long atMs, Top.@Nullable Writes writes, long pending, long invalid) {}
}
