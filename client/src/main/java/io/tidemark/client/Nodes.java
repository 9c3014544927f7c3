package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.channel.EventLoop;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.Leadership;
import io.tidemark.wire.v1.Replica;
import io.tidemark.wire.v1.Welcome;
import java.net.URI;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The links to a cluster, who leads it, and so where each operation should go now. */
final class Nodes {
  /**
   * How long writes wait for an unreachable leader before going through another node. Longer than
   * an election, so that followers are not flooded with writes for a leader that is dead.
   */
  private static final long DETOUR_AFTER_NANOS = MILLISECONDS.toNanos(1500);

  /** How long a busy cluster's followers get to hear of a new leader, before it is written to. */
  static final long INTRODUCTION_NANOS = MILLISECONDS.toNanos(30);

  private static final long SHUN_NANOS = SECONDS.toNanos(1);

  /** Differences in distance below this are noise, and a follower this much further is better. */
  private static final long NEAR_NANOS = MILLISECONDS.toNanos(4);

  private static final long FAR_NANOS = SECONDS.toNanos(100);

  private final Settings settings;
  private final EventLoop loop;
  private final Link.Listener listener;
  private final List<Link> links = new CopyOnWriteArrayList<>();
  private final Patience patience = new Patience();
  private final Set<Link> discovered = new HashSet<>();
  private final Map<String, URI> advertised = new HashMap<>();
  private final Map<Link, Long> shunnedUntilNanos = new HashMap<>();

  /** Spreads the clients of a region over its nodes. */
  private final long salt = ThreadLocalRandom.current().nextLong();

  private final long startNanos = System.nanoTime();
  private String clusterId;
  private long term = -1;
  private String leaderName = "";
  private long electedNanos = startNanos - INTRODUCTION_NANOS;
  private boolean busy;

  Nodes(Settings settings, EventLoop loop, Link.Listener listener) {
    this.settings = settings;
    this.loop = loop;
    this.listener = listener;
    this.clusterId = settings.clusterId();
    settings.nodes().forEach((name, url) -> add(name, () -> url));
    settings.seeds().forEach(url -> add("", () -> url));
  }

  List<Link> links() {
    return links;
  }

  /** The link that the route leads to, or null if the operation has to wait for one. */
  @Nullable Link pick(Route route, long nowNanos) {
    return switch (route.kind()) {
      case LEADER -> towardLeader(nowNanos);
      case NEARBY -> {
        Link preferred = route.node().isEmpty() ? null : usable(route.node());
        yield preferred == null || isShunned(preferred, nowNanos) ? nearest(nowNanos) : preferred;
      }
      case ONLY -> usable(route.node());
    };
  }

  /** Takes note of who leads, and says whether that is news. The highest term is believed. */
  boolean learn(Leadership leadership) {
    if (!leadership.getLeader().isEmpty() && leadership.getTerm() >= term) {
      busy = leadership.getBusy();
    }
    if (leadership.getLeader().isEmpty() || leadership.getTerm() <= term) {
      return false;
    }
    electedNanos = term < 0 ? electedNanos : System.nanoTime();
    term = leadership.getTerm();
    leaderName = leadership.getLeader();
    shunnedUntilNanos.clear(); // Without a leader, every node has been refusing.
    return true;
  }

  boolean leads(Link link) {
    return link.name().equals(leaderName);
  }

  /** Prefers other nodes for a moment, because this one could not answer. */
  void shun(Link link, long nowNanos) {
    shunnedUntilNanos.put(link, nowNanos + SHUN_NANOS);
  }

  /**
   * Checks a node's greeting and, if the client was given seeds, dials the members that it names.
   * Returns a link that is no longer needed, because a seed turned out to reach the same node.
   */
  @Nullable Link welcome(Link link, Welcome welcome) {
    if (!clusterId.isEmpty() && !clusterId.equals(welcome.getClusterId())) {
      throw TidemarkException.forbidden(
          "the node belongs to cluster %s, not %s".formatted(welcome.getClusterId(), clusterId));
    }
    clusterId = welcome.getClusterId();
    if (settings.seeds().isEmpty()) {
      return null;
    }
    for (Replica replica : welcome.getReplicasList()) {
      discover(replica, welcome.getNode());
    }
    for (Link other : discovered) {
      if (!other.equals(link) && other.name().equals(welcome.getNode())) {
        discovered.remove(other);
        links.remove(other);
        return other;
      }
    }
    return null;
  }

  /** The refusal, if every node has refused this client's identity or been refused by it. */
  @Nullable TidemarkException refusal() {
    TidemarkException error = null;
    for (Link link : links) {
      error = link.error();
      if (error == null || error.code() != ErrorCode.FORBIDDEN) {
        return null;
      }
    }
    return error;
  }

  /** Why an operation on this route got no answer. */
  String trouble(Route route) {
    String wanted = route.kind() == Route.Kind.LEADER ? leaderName : route.node();
    for (Link link : links) {
      TidemarkException error = link.error();
      if (error != null && (wanted.isEmpty() || wanted.equals(link.name()))) {
        String node = link.name().isEmpty() ? "a seed" : link.name();
        return "cannot reach " + node + ": " + error.getMessage();
      }
    }
    return wanted.isEmpty() ? "no node answered" : wanted + " did not answer";
  }

  private void discover(Replica replica, String greeter) {
    String name = replica.getName();
    URI url;
    try {
      url = ClientBuilder.parse(replica.getUrl());
    } catch (IllegalArgumentException _) {
      return; // Still reachable through the nodes that forward to it.
    }
    advertised.put(name, url);
    if (!name.equals(greeter) && named(name) == null && !settings.seeds().contains(url)) {
      discovered.add(add(name, () -> advertised.getOrDefault(name, url)));
    }
  }

  @CanIgnoreReturnValue
  private Link add(String name, Supplier<URI> url) {
    Link link =
        new Link(
            name, () -> Transport.dial(url.get(), settings.tls(), loop), loop, patience, listener);
    links.add(link);
    return link;
  }

  private @Nullable Link towardLeader(long nowNanos) {
    Link leader = leaderName.isEmpty() ? null : named(leaderName);
    if (leader != null && leader.isUsable()) {
      if (!busy) {
        return leader;
      }
      Link forwarder = nearest(link -> leads(link) || link.followedTerm() == term, nowNanos);
      boolean tooSoon = leader.equals(forwarder) && nowNanos - electedNanos < INTRODUCTION_NANOS;
      return tooSoon ? null : forwarder;
    }
    boolean mayYetConnect = leader != null || links.size() > 1;
    long sinceNanos = leader == null ? startNanos : leader.unusableSinceNanos();
    return mayYetConnect && nowNanos - sinceNanos < DETOUR_AFTER_NANOS ? null : nearest(nowNanos);
  }

  private @Nullable Link nearest(long nowNanos) {
    return nearest(_ -> true, nowNanos);
  }

  private @Nullable Link nearest(Predicate<Link> eligible, long nowNanos) {
    Link best = null;
    long bestDistance = Long.MAX_VALUE;
    for (Link link : links) {
      long distance =
          link.isUsable() && eligible.test(link) ? distance(link, nowNanos) : Long.MAX_VALUE;
      if (distance < bestDistance) {
        best = link;
        bestDistance = distance;
      }
    }
    return best;
  }

  private long distance(Link link, long nowNanos) {
    if (isShunned(link, nowNanos)) {
      // If all are shunned, the one that failed longest ago is next.
      return 3 * FAR_NANOS + shunnedUntilNanos.getOrDefault(link, nowNanos) - nowNanos;
    }
    long distance = link.region().equals(settings.region()) ? 0 : FAR_NANOS + link.roundTripNanos();
    long spread = Math.floorMod(salt * link.hashCode(), NEAR_NANOS);
    // When all followers are late, the leader is the cause, and has most need of being spared.
    long lateness = link.punctuality().isLate(nowNanos) ? NEAR_NANOS : 0;
    return distance + (leads(link) ? 2 * NEAR_NANOS : spread + lateness);
  }

  private boolean isShunned(Link link, long nowNanos) {
    Long untilNanos = shunnedUntilNanos.get(link);
    return untilNanos != null && untilNanos - nowNanos > 0;
  }

  private @Nullable Link usable(String name) {
    Link link = named(name);
    return link != null && link.isUsable() ? link : null;
  }

  private @Nullable Link named(String name) {
    for (Link link : links) {
      if (link.name().equals(name)) {
        return link;
      }
    }
    return null;
  }
}
