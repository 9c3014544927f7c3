package io.tidemark.client;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ModelCluster.Node;
import io.tidemark.wire.v1.GetRequest;
import io.tidemark.wire.v1.Request;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Sixty banks in the east write and follow a feed each, in simulated time. The leader is n1. */
class FeedSeatsTest {
  private final ModelCluster cluster = new ModelCluster();
  private final List<Node> east = region("east", 0, "n1", "n2", "n3");
  private final List<Node> central = region("central", 10, "n4", "n5");
  private final List<Node> west = region("west", 32, "n6", "n7");
  private final List<Bank> banks = Stream.generate(Bank::new).limit(60).toList();

  FeedSeatsTest() {
    Stream.of(east, central, west).flatMap(List::stream).forEach(node -> node.timesWrites = true);
    cluster.run(2000);
    banks.forEach(Bank::openFeed);
    write(2000);
    banks.forEach(bank -> bank.opened = 0);
  }

  @Test
  void theFeedsOfALostRegionLeaveTheNextOneToItsWritesAndAreSharedEvenlyOnTheirReturn() {
    east.forEach(Node::freeze);
    write(400);
    List.of(central, west).forEach(nodes -> nodes.forEach(node -> node.announce(2, "n4")));
    write(500);

    assertThat(feeds()).containsOnlyKeys("n6", "n7");
    assertThat(feeds().values()).allMatch(count -> count >= 15);
    write(8000);
    assertThat(west)
        .allMatch(node -> node.requests.stream().filter(Request::hasWrite).count() < 50);
    assertThat(banks).allMatch(bank -> bank.opened == 1);

    east.forEach(node -> node.announce(2, "n4"));
    east.forEach(Node::resume);
    for (int second = 0; second < 40; second++) {
      write(1000);
      assertThat(feeds()).doesNotContainKeys("n4", "n5");
    }

    assertThat(feeds()).containsOnlyKeys("n1", "n2", "n3");
    assertThat(feeds().values()).allMatch(count -> count >= 10);
    assertThat(banks).allMatch(bank -> bank.opened <= 3);
  }

  @Test
  void theFeedsOfOneLostNodeStayInItsRegion() {
    east.getLast().freeze();

    write(1000);

    assertThat(feeds().keySet()).isSubsetOf("n1", "n2");
  }

  @Test
  void feedsGoWithTheWritesIfNoOtherRegionIsLeft() {
    List.of(east, west).forEach(nodes -> nodes.forEach(Node::freeze));
    central.forEach(node -> node.announce(2, "n4"));

    write(3000);

    assertThat(feeds().keySet()).isSubsetOf("n4", "n5");
  }

  @Test
  void noFeedFleesFromAPause() {
    east.forEach(Node::freeze);
    write(150);
    east.forEach(Node::resume);

    write(1500);

    assertThat(moves()).isZero();
  }

  @Test
  void feedsStayWhileTheirWritesGoFromNodeToNodeButLeaveOneThatIsFarBehind() {
    for (int turn = 0; turn < 20; turn++) {
      Node slow = east.get(1 + turn % 2);
      slow.reportLag(200);
      write(400);
      slow.reportLag(0);
    }
    assertThat(moves()).isLessThan(4 * banks.size());

    east.getLast().reportLag(1000);
    write(400);

    assertThat(feeds()).doesNotContainKey("n3");
  }

  private int moves() {
    return banks.stream().mapToInt(bank -> bank.opened).sum();
  }

  private List<Node> region(String region, int oneWayMillis, String... names) {
    return Stream.of(names).map(name -> cluster.add(name, region, oneWayMillis)).toList();
  }

  private void write(int millis) {
    west.forEach(node -> node.requests.clear());
    for (int i = 0; i < millis; i++) {
      var _ = banks.get(i % banks.size()).client.writeAsync(ClientFixture.put());
      cluster.run(1);
    }
  }

  private Map<String, Long> feeds() {
    return banks.stream().collect(groupingBy(bank -> bank.node, counting()));
  }

  /** It takes a seat as {@link FeedFailover} does, but opens no stream, as the model has none. */
  private final class Bank {
    final TidemarkClient client = cluster.client().region("east").build();
    String node = "";
    int opened;

    void openFeed() {
      var seat = new CompletableFuture<Void>();
      var _ = seat.thenRunAsync(this::openFeed, cluster);
      var _ =
          client.dispatcher.submit(
              new Query<>(
                  Route.ofFeed(Set.of()),
                  Request.newBuilder().setGet(GetRequest.getDefaultInstance()),
                  (_, link) -> {
                    client.dispatcher.feedSeats().add(link, 250_000_000, seat);
                    node = link.name();
                    return ++opened;
                  }));
    }
  }
}
