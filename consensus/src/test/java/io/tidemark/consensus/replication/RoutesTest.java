package io.tidemark.consensus.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidemark.consensus.message.Route;
import io.tidemark.consensus.message.Route.Hop;
import io.tidemark.consensus.replication.Routes.Part;
import io.tidemark.consensus.replication.Routes.Recipient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RoutesTest {
  private static final List<String> FOLLOWERS = List.of("c1", "c2", "e2", "e3", "w1", "w2");
  private static final Map<String, Long> FROM_EAST = Map.of("e", 1L, "c", 20L, "w", 64L);
  private static final Routes ROUTES = new Routes("e1", "e", 4, true);

  private static Recipient recipient(String name, Part part) {
    String region = name.substring(0, 1);
    return new Recipient(name, region, FROM_EAST.getOrDefault(region, 0L), true, part);
  }

  private static List<Recipient> relays(String... names) {
    return Stream.of(names).map(name -> recipient(name, Part.RELAY)).toList();
  }

  private static List<Recipient> all() {
    return relays(FOLLOWERS.toArray(String[]::new));
  }

  private static List<String> hops(Route route) {
    return route.hops().stream().map(hop -> hop.from() + ">" + hop.to()).toList();
  }

  @Test
  void theLeaderSendsOneCopyToEachNeighbourInTurn() {
    assertThat(hops(ROUTES.plan(all(), 4, 0)))
        .containsExactly("e1>e2", "e2>c1", "e2>c2", "c1>w1", "c2>w2", "e2>e3");
    assertThat(hops(ROUTES.plan(all(), 4, 1)))
        .containsExactly("e1>e3", "e3>c1", "e3>c2", "c1>w1", "c2>w2", "e3>e2");
  }

  @Test
  void withoutHubsItServesTheDecidingRegionItself() {
    assertThat(new Routes("e1", "e", 4, false).plan(all(), 4, 0).next("e1"))
        .containsExactly("c1", "c2", "e2");
    assertThat(ROUTES.plan(relays("c1", "c2", "w1", "w2"), 3, 0).next("e1"))
        .containsExactly("c1", "c2");
  }

  @Test
  void aNeighbourThatAnswersSlowlyIsNoHub() {
    var recipients = new ArrayList<>(relays("c1", "c2", "e3"));
    recipients.add(new Recipient("e2", "e", 9, true, Part.RELAY));
    for (int turn = 0; turn < 4; turn++) {
      assertThat(ROUTES.plan(recipients, 4, turn).next("e1")).containsExactly("e3");
    }
  }

  @Test
  void aFarRegionIsNeverFedThroughOneMemberOfAnother() {
    assertThat(ROUTES.plan(relays("c1", "e2", "e3", "w1", "w2"), 4, 0).next("c1")).isEmpty();
  }

  @Test
  void everyRecipientGetsOneCopyWhoeverIsMissingOrLate() {
    Part[] parts = Part.values();
    for (int cases = 1; cases < 1 << (2 * FOLLOWERS.size()); cases++) {
      var recipients = new ArrayList<Recipient>();
      for (int i = 0; i < FOLLOWERS.size(); i++) {
        int digit = (cases >> (2 * i)) & 3;
        if (digit > 0) {
          recipients.add(recipient(FOLLOWERS.get(i), parts[digit - 1]));
        }
      }
      Route route = ROUTES.plan(recipients, 4, cases);

      assertThat(route.hops()).hasSameSizeAs(recipients);
      for (Recipient recipient : recipients) {
        String sender = route.senderTo(recipient.name());
        assertThat(recipient.part() != Part.DIRECT || sender.equals("e1")).isTrue();
        assertThat(recipient.relays() || !route.isRelay(recipient.name())).isTrue();
      }
    }
  }

  @Test
  void aRouteWithALoopIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> new Route(List.of(new Hop("a", "b"), new Hop("b", "c"), new Hop("c", "b"))));
  }
}
