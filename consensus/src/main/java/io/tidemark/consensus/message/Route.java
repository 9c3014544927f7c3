package io.tidemark.consensus.message;

import java.util.ArrayList;
import java.util.List;

/**
 * How one message reaches its recipients: a tree whose root is the author. Each hop starts at the
 * author or at the end of an earlier hop, and nobody is reached twice.
 */
public record Route(List<Hop> hops) {
  /** One copy of the message. */
  public record Hop(String from, String to) {}

  public Route {
    hops = List.copyOf(hops);
    if (hops.isEmpty()) {
      throw new IllegalArgumentException("a route has no hops");
    }
    var reached = new ArrayList<String>(List.of(hops.getFirst().from()));
    for (Hop hop : hops) {
      if (!reached.contains(hop.from()) || reached.contains(hop.to())) {
        throw new IllegalArgumentException("a route is not a tree: " + hops);
      }
      reached.add(hop.to());
    }
  }

  public static Route direct(String from, String to) {
    return new Route(List.of(new Hop(from, to)));
  }

  public String author() {
    return hops.getFirst().from();
  }

  /** Those to whom this member sends a copy, in order. */
  public List<String> next(String member) {
    var next = new ArrayList<String>();
    for (Hop hop : hops) {
      if (hop.from().equals(member)) {
        next.add(hop.to());
      }
    }
    return next;
  }

  public boolean isRelay(String recipient) {
    for (Hop hop : hops) {
      if (hop.from().equals(recipient)) {
        return true;
      }
    }
    return false;
  }

  /** Who sends this recipient its copy. */
  public String senderTo(String recipient) {
    for (Hop hop : hops) {
      if (hop.to().equals(recipient)) {
        return hop.from();
      }
    }
    throw new IllegalArgumentException(recipient + " is not on the route " + hops);
  }

  /** Whether the recipient's copy comes by way of this other member. */
  public boolean passes(String relay, String recipient) {
    String sender = senderTo(recipient);
    return !sender.equals(author()) && (sender.equals(relay) || passes(relay, sender));
  }
}
