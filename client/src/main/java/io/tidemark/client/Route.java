package io.tidemark.client;

import java.util.Set;

/**
 * Where an operation may go.
 *
 * @param node the node that it should or must go to; empty for none
 * @param avoid nodes that it goes to only if no other can be reached
 */
record Route(Kind kind, String node, Set<String> avoid) {
  static final Route WRITE = new Route(Kind.WRITE, "", Set.of());
  static final Route LEADER = new Route(Kind.LEADER, "", Set.of());
  static final Route NEARBY = avoiding(Set.of());

  enum Kind {
    /** To a near node that hears the leader and grants credit. */
    WRITE,
    /** To the leader while it can be reached, and otherwise nearby. */
    LEADER,
    NEARBY,
    /** To where {@link FeedSeats} places a feed, and otherwise nearby. */
    FEED,
    ONLY
  }

  /** To the node while it answers, and otherwise nearby. */
  static Route preferring(String node) {
    return new Route(Kind.NEARBY, node, Set.of());
  }

  static Route avoiding(Set<String> nodes) {
    return new Route(Kind.NEARBY, "", Set.copyOf(nodes));
  }

  static Route ofFeed(Set<String> avoided) {
    return new Route(Kind.FEED, "", Set.copyOf(avoided));
  }

  static Route only(String node) {
    return new Route(Kind.ONLY, node, Set.of());
  }

  /** Whether the operation went to this node for want of the one that it prefers. */
  boolean isDetour(String reached) {
    return !node.isEmpty() && !node.equals(reached);
  }
}
