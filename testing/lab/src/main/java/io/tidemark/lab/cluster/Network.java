package io.tidemark.lab.cluster;

import io.tidemark.lab.link.Conditions;
import io.tidemark.lab.link.Link;
import io.tidemark.lab.link.LinkEmulator;
import io.tidemark.lab.link.Tunnel;
import io.tidemark.server.config.Address;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * The emulated links of a local cluster. Each node reaches each other node through a proxy of its
 * own, so that any direction can fail alone. Clients cross a link only where it delays them, and
 * the faults here leave them alone. Faults add up until {@link #heal}.
 */
public final class Network implements AutoCloseable {
  private record Direction(String from, String to) {}

  private record Route(String from, Address target) {}

  /** The most threads that carry the links between nodes. */
  public static final int LINK_THREADS = 2;

  private final ClusterOptions options;
  private final LinkEmulator emulator;

  /** It has its own thread, so that carrying an auditor's pages holds up no node's message. */
  private final LinkEmulator clientEmulator;

  private final Map<String, String> regionOf = new TreeMap<>();
  private final Map<Direction, Link> peerLinks = new HashMap<>();
  private final Map<Route, Address> proxies = new HashMap<>();

  Network(ClusterOptions options, List<Machine> machines) {
    this.options = options;
    emulator =
        new LinkEmulator(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, LINK_THREADS),
            options.seed);
    clientEmulator = new LinkEmulator(1, ~options.seed);
    machines.forEach(machine -> regionOf.put(machine.name(), machine.region()));
  }

  /** Cuts these nodes from all the others, in both directions. They still reach each other. */
  public synchronized void partition(Collection<String> side) {
    List<String> others = others(side);
    change(side, others, Conditions::withCut);
    change(others, side, Conditions::withCut);
  }

  /** Changes the links that lead from each node of one group to each of another. */
  public synchronized void change(
      Collection<String> from, Collection<String> to, UnaryOperator<Conditions> how) {
    from.forEach(this::region);
    to.forEach(this::region);
    for (String sender : from) {
      for (String receiver : to) {
        if (isDirect(sender, receiver)) {
          throw new IllegalStateException(
              "no emulated link leads from " + sender + " to " + receiver);
        }
        Link link = link(sender, receiver);
        link.set(how.apply(link.conditions()));
      }
    }
  }

  /** Returns every link to the conditions it started with. */
  public synchronized void heal() {
    peerLinks.forEach((way, link) -> link.set(usual(region(way.from()), region(way.to()))));
  }

  /** The nodes that are not in {@code group}. */
  public List<String> others(Collection<String> group) {
    return regionOf.keySet().stream().filter(name -> !group.contains(name)).toList();
  }

  /** Moves the links between nodes to these cores, which they then keep busy. */
  public void dedicate(Cores cores) {
    emulator.keepAwake(cores::confineThisThread);
  }

  /** The longest that links stood still since the last call, with no fault asked for. */
  public Duration takeLongestStall() {
    return emulator.takeLongestStall();
  }

  @Override
  public void close() {
    emulator.close();
    clientEmulator.close();
  }

  /** What node {@code from} dials to reach {@code to}. */
  synchronized Address peerAddress(String from, Machine to) {
    Address target = to.listen().peer();
    return from.equals(to.name()) || isDirect(from, to.name())
        ? target
        : proxy(emulator, new Route(from, target), link(from, to.name()), link(to.name(), from));
  }

  /** What the clients of each region dial to reach {@code to}, if a link lies between. */
  synchronized Map<String, URI> clientUrls(Machine to) {
    var urls = new TreeMap<String, URI>();
    for (String region : options.regions) {
      if (!region.equals(to.region()) || options.withinRegions.isPositive()) {
        Conditions usual = usual(region, to.region());
        var route = new Route(region, to.listen().client());
        var out = new Link(usual, tunnel(region, to.name()));
        var back = new Link(usual, tunnel(to.name(), region));
        urls.put(region, proxy(clientEmulator, route, out, back).httpsUrl());
      }
    }
    return urls;
  }

  private boolean isDirect(String from, String to) {
    return options.directWithinRegions && region(from).equals(region(to));
  }

  private Address proxy(LinkEmulator on, Route route, Link out, Link back) {
    return proxies.computeIfAbsent(
        route, _ -> Address.loopback(on.proxy(route.target().resolve(), out, back).getPort()));
  }

  private Link link(String from, String to) {
    return peerLinks.computeIfAbsent(
        new Direction(from, to), _ -> new Link(usual(region(from), region(to)), tunnel(from, to)));
  }

  /** All links into one node share their tunnel, and so do all out of it. */
  private Tunnel tunnel(String from, String to) {
    Duration sending = options.tunnelWaits.get(from);
    return sending != null
        ? new Tunnel(options.seed, sending)
        : new Tunnel(
            options.seed + Long.MIN_VALUE, options.tunnelWaits.getOrDefault(to, Duration.ZERO));
  }

  private Conditions usual(String from, String to) {
    return from.equals(to)
        ? Conditions.ofRoundTrip(options.withinRegions, Duration.ZERO)
        : Conditions.ofRoundTrip(options.roundTrips.between(from, to), options.jitter)
            .withLoss(options.loss);
  }

  private String region(String node) {
    String region = regionOf.get(node);
    if (region == null) {
      throw new IllegalArgumentException(
          "no node '" + node + "'; the nodes are " + regionOf.keySet());
    }
    return region;
  }
}
