package io.tidemark.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.Leadership;
import io.tidemark.wire.v1.Replica;
import io.tidemark.wire.v1.Welcome;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The client's picture of the cluster: a link to each member, and who leads. */
final class Nodes {
  private static final String LEFT_OVER =
      "the node is left over from before the cluster was restored";
  private static final TidemarkException REVOKED =
      TidemarkException.unavailable("the node's certificate is revoked");

  private final RevokedNodes revoked = new RevokedNodes();
  private final RehearsalGuard rehearsals;
  private final boolean discovers;
  private final long leastIncarnation;
  private final BiFunction<String, @Nullable URI, Link> newLink;

  /** Replaced and never changed, so a loop over it may cause a change. */
  private List<Link> links;

  private Set<String> memberNames = Set.of();
  private String clusterId;
  private long incarnation;
  private long term = -1;
  private long electedAtNanos;
  private String formerLeader = "";
  private String leader = "";

  Nodes(Settings settings, BiFunction<String, @Nullable URI, Link> newLink) {
    this.newLink = newLink;
    discovers = settings.followsMembers();
    rehearsals = new RehearsalGuard(settings);
    clusterId = settings.clusterId();
    leastIncarnation = settings.leastIncarnation();
    List<Link> given = new ArrayList<>();
    settings.nodes().forEach((name, url) -> given.add(newLink.apply(name, url)));
    settings.seeds().forEach(url -> given.add(newLink.apply("", url)));
    links = given;
  }

  List<Link> links() {
    return links;
  }

  /** Those of the members as last heard, or of the nodes that the client was limited to. */
  List<String> names() {
    return discovers ? List.copyOf(memberNames) : links.stream().map(Link::name).toList();
  }

  /** The highest term whose leader a node has named. */
  long term() {
    return term;
  }

  /** When the client first heard of that leader. */
  long electedAtNanos() {
    return electedAtNanos;
  }

  /** Whether the client knew another leader, or another term, before that one. */
  boolean hasChangedLeader() {
    return !formerLeader.isEmpty();
  }

  /** The leader that the client knew before that one, or empty. */
  String formerLeader() {
    return formerLeader;
  }

  /** Empty until a node has named one. */
  String leader() {
    return leader;
  }

  /** Takes note of who leads, and says whether that is news. The highest term is believed. */
  @CanIgnoreReturnValue
  boolean learn(Leadership leadership, long nowNanos) {
    if (leadership.getLeader().isEmpty() || leadership.getTerm() <= term) {
      return false;
    }
    formerLeader = leader;
    term = leadership.getTerm();
    leader = leadership.getLeader();
    electedAtNanos = nowNanos;
    return true;
  }

  /** The best link to the node, of which there are two if two given addresses reach it. */
  @Nullable Link named(String name) {
    Link found = null;
    for (Link link : links) {
      if (link.name().equals(name) && (found == null || link.isUsable())) {
        found = link;
      }
    }
    return found;
  }

  /** Checks a node's greeting and, if the client was given seeds, follows its list of members. */
  void welcome(Link greeter, Welcome welcome) {
    hearOfRevoked(greeter, welcome);
    if (welcome.getIncarnation() < incarnation) {
      throw TidemarkException.unavailable(LEFT_OVER);
    }
    if (welcome.getIncarnation() > incarnation) {
      incarnation = welcome.getIncarnation();
      links.stream()
          .filter(link -> link.isConnected() && !link.equals(greeter))
          .toList()
          .forEach(link -> link.drop(TidemarkException.unavailable(LEFT_OVER)));
    }
    clusterId = welcome.getClusterId();
    if (discovers) {
      follow(greeter, addresses(welcome));
    }
  }

  /** Leaves the nodes that a greeting shows to be revoked. Throws to refuse the greeter. */
  void hearOfRevoked(Link greeter, Welcome welcome) {
    if (!clusterId.isEmpty() && !clusterId.equals(welcome.getClusterId())) {
      throw TidemarkException.forbidden(
          "the node belongs to cluster %s, not %s".formatted(welcome.getClusterId(), clusterId));
    }
    if (welcome.getIncarnation() < leastIncarnation) {
      throw TidemarkException.forbidden(LEFT_OVER + "; stop it");
    }
    greeter.exchange().heads.welcome(welcome);
    rehearsals.admit(greeter, welcome, addresses(welcome).values());
    leaveRevoked(greeter, welcome);
  }

  /** What a revoked node said of the leader or of a restore is forgotten with it. */
  private void leaveRevoked(Link greeter, Welcome welcome) {
    revoked.heard(greeter.serial(), welcome.getRevokedSerialsList());
    List<Link> others =
        links.stream().filter(link -> link.isConnected() && !link.equals(greeter)).toList();
    List<Link> shutOut =
        links.stream().filter(link -> revoked.contains(link.lastSerial())).toList();
    if (!shutOut.isEmpty()) {
      shutOut.forEach(Link::forgetLastNode);
      shutOut.stream().filter(others::contains).forEach(link -> link.drop(REVOKED));
      incarnation = 0;
      term = -1;
      leader = "";
      others.stream()
          .filter(Link::isConnected)
          .forEach(
              link -> {
                incarnation = Math.max(incarnation, link.incarnation());
                learn(link.leadership(), electedAtNanos);
              });
    }
    if (revoked.contains(greeter.serial())) {
      throw REVOKED;
    }
  }

  /** A link that works is kept though the greeter omits its node, as the greeter may be behind. */
  private void follow(Link greeter, Map<String, URI> members) {
    List<Link> kept = new ArrayList<>();
    for (Link link : links) {
      boolean needless =
          link.name().equals(greeter.name())
              ? !link.equals(greeter)
              : !members.containsKey(link.name()) && link.error() != null;
      if (needless && link.givenUrl == null) {
        link.close();
      } else {
        kept.add(link);
      }
    }
    members.forEach(
        (name, url) -> {
          if (kept.stream().noneMatch(link -> leadsTo(link, name, url, greeter))) {
            kept.add(newLink.apply(name, null));
          }
          kept.stream()
              .filter(link -> link.name().equals(name))
              .forEach(link -> link.advertisedUrl = url);
        });
    links = kept;
    memberNames = members.keySet();
  }

  /** A member's given address counts only while it works, as it may be a former machine's. */
  private static boolean leadsTo(Link link, String name, URI url, Link greeter) {
    if (!link.name().equals(name)) {
      return link.name().isEmpty() && url.equals(link.givenUrl);
    }
    return link.givenUrl == null
        || link.givenUrl.equals(url)
        || link.isConnected()
        || link.equals(greeter);
  }

  private static Map<String, URI> addresses(Welcome welcome) {
    Map<String, URI> members = new LinkedHashMap<>();
    for (Replica replica : welcome.getReplicasList()) {
      try {
        members.put(replica.getName(), ClientBuilder.parse(replica.getUrl()));
      } catch (IllegalArgumentException e) {
        // The other members can still serve this client.
      }
    }
    return members;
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
    String wanted = route.node();
    List<Link> usable = links.stream().filter(Link::isUsable).toList();
    if (route.kind() == Route.Kind.WRITE
        && !usable.isEmpty()
        && usable.stream().allMatch(link -> link.leadership().getLeader().isEmpty())) {
      return "no node that this client reaches has a leader";
    }
    for (Link link : links) {
      TidemarkException error = link.error();
      if (error != null && (wanted.isEmpty() ? usable.isEmpty() : wanted.equals(link.name()))) {
        String node = link.name().isEmpty() ? "a seed" : link.name();
        return "cannot reach " + node + ": " + error.getMessage();
      }
    }
    return wanted.isEmpty() ? "no node answered" : wanted + " did not answer";
  }
}
