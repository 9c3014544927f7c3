package io.tidemark.client;

import io.tidemark.wire.v1.Leadership;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Welcome;
import java.util.List;

/** Links to nodes that get no request. Their greetings say which other nodes are revoked. */
final class SecondOpinions implements Link.Owner {
  private final Nodes nodes;
  private final Link.Owner owner;
  private final List<Link> links;

  SecondOpinions(
      Settings settings,
      Environment environment,
      Alarm alarm,
      Nodes nodes,
      HeadKeeper keeper,
      Link.Owner owner) {
    this.nodes = nodes;
    this.owner = owner;
    var lateness = new Lateness();
    links =
        settings.secondOpinions().stream()
            .map(url -> new Link("", url, environment, alarm, lateness, keeper, this))
            .toList();
  }

  /** Whether none has greeted, and one still may. */
  boolean areAwaited() {
    return links.stream().noneMatch(Link::isConnected) && links.stream().anyMatch(Link::isUntried);
  }

  List<Link> links() {
    return links;
  }

  void keepConnected() {
    links.forEach(Link::keepConnected);
  }

  void close() {
    links.forEach(Link::close);
  }

  @Override
  public void welcomed(Link link, Welcome welcome) {
    nodes.hearOfRevoked(link, welcome);
  }

  @Override
  public void step() {
    owner.step();
  }

  @Override
  public void changed() {
    owner.changed();
  }

  @Override
  public void heard(Leadership leadership) {}

  @Override
  public void replied(Link link, Operation<?> operation, int tag, Reply reply) {}

  @Override
  public void punctual() {}

  @Override
  public void abandoned(Link link, Operation<?> operation) {}
}
