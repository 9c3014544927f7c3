package io.tidemark.consensus.replication;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.consensus.message.Route;
import io.tidemark.consensus.message.Route.Hop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides how one message reaches several followers. The leader's packets are the scarce thing, so
 * it sends one copy, to a <em>hub</em>: a follower in its own region, each in turn. The hub sends
 * one to each region that the nearest majority needs, and two to the region that completes it, so
 * that a packet lost on one long link delays no commit. Those two serve the regions beyond.
 *
 * @param slackNanos how much slower than the quickest a neighbour may answer and still be a hub
 * @param hubs false makes the leader serve the other regions itself, as it does when it has no hub
 */
record Routes(String leader, String region, long slackNanos, boolean hubs) {
  private static final Comparator<List<Recipient>> NEAREST_FIRST =
      (one, other) -> Long.compare(quickest(one), quickest(other));
  private static final Comparator<Recipient> RELAYS_FIRST =
      (one, other) -> Boolean.compare(other.relays(), one.relays());

  /** What a follower may be trusted with. */
  enum Part {
    RELAY,
    /** It passes nothing on. */
    LEAF,
    /** It passes nothing on, and gets its copy from the leader. */
    DIRECT
  }

  record Recipient(String name, String region, long roundTripNanos, boolean votes, Part part) {
    boolean relays() {
      return part == Part.RELAY;
    }
  }

  /** The same arguments give the same route. Successive turns take the hubs in order. */
  Route plan(List<Recipient> recipients, int quorum, long turn) {
    var hops = new ArrayList<Hop>(recipients.size());
    Map<String, List<Recipient>> regions = new LinkedHashMap<>();
    int reached = 1;
    for (Recipient recipient : recipients) {
      if (recipient.part() == Part.DIRECT) {
        hops.add(new Hop(leader, recipient.name()));
      } else {
        regions.computeIfAbsent(recipient.region(), _ -> new ArrayList<>()).add(recipient);
      }
    }
    String source = leader;
    List<Recipient> neighbours = requireNonNullElse(regions.remove(region), List.of());
    List<Recipient> hub = hub(neighbours, turn);
    if (hubs && !hub.isEmpty()) {
      source = hub.getFirst().name();
      hops.add(new Hop(leader, source));
    }
    reached += votes(neighbours);
    List<List<Recipient>> others = new ArrayList<>(regions.values());
    others.sort(NEAREST_FIRST);
    List<Recipient> outposts = List.of();
    for (List<Recipient> members : others) {
      if (!outposts.isEmpty()) {
        passOn(outposts, members, hops);
        continue;
      }
      boolean decides = reached < quorum && reached + votes(members) >= quorum;
      members.sort(RELAYS_FIRST);
      List<Recipient> heads = members.subList(0, Math.min(members.size(), decides ? 2 : 1));
      serve(source, heads, members, hops);
      if (heads.size() == 2 && heads.getLast().relays()) {
        outposts = heads;
      }
      reached += votes(members);
    }
    // Copies leave in order, and those with the shortest way can best afford to wait.
    if (source.equals(leader)) {
      serve(leader, hub, neighbours, hops);
    } else {
      passOn(hub, without(neighbours, hub.getFirst()), hops);
    }
    return new Route(hops);
  }

  /** A route without a hub, on which the farthest region gets two copies. */
  Route planStraight(List<Recipient> recipients) {
    return new Routes(leader, region, slackNanos, false).plan(recipients, 1 + votes(recipients), 0);
  }

  /** The neighbour whose turn it is, if any may relay. */
  private List<Recipient> hub(List<Recipient> neighbours, long turn) {
    List<Recipient> quick = relaysAmong(neighbours);
    long limit = quickest(quick) + slackNanos;
    quick.removeIf(relay -> relay.roundTripNanos() > limit);
    return quick.isEmpty() ? List.of() : List.of(quick.get(Math.floorMod(turn, quick.size())));
  }

  /** The source sends to a region's heads, and they to the rest, if any of them may relay. */
  private static void serve(
      String source, List<Recipient> heads, List<Recipient> members, List<Hop> hops) {
    List<Recipient> relays = relaysAmong(heads);
    List<Recipient> rest = members;
    for (Recipient member : relays.isEmpty() ? members : heads) {
      hops.add(new Hop(source, member.name()));
      rest = without(rest, member);
    }
    passOn(relays, rest, hops);
  }

  private static void passOn(List<Recipient> relays, List<Recipient> targets, List<Hop> hops) {
    for (int i = 0; i < targets.size(); i++) {
      hops.add(new Hop(relays.get(i % relays.size()).name(), targets.get(i).name()));
    }
  }

  // Loops, since every message has a route planned, and streams made that take 25 µs.

  private static List<Recipient> relaysAmong(List<Recipient> members) {
    var relays = new ArrayList<Recipient>(members.size());
    for (Recipient member : members) {
      if (member.relays()) {
        relays.add(member);
      }
    }
    return relays;
  }

  private static List<Recipient> without(List<Recipient> members, Recipient left) {
    var rest = new ArrayList<Recipient>(members.size());
    for (Recipient member : members) {
      if (!member.name().equals(left.name())) {
        rest.add(member);
      }
    }
    return rest;
  }

  private static long quickest(List<Recipient> members) {
    long least = members.isEmpty() ? 0 : Long.MAX_VALUE;
    for (Recipient member : members) {
      least = Math.min(least, member.roundTripNanos());
    }
    return least;
  }

  private static int votes(List<Recipient> members) {
    int votes = 0;
    for (Recipient member : members) {
      votes += member.votes() ? 1 : 0;
    }
    return votes;
  }
}
