package io.tidemark.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryOrdersTest {
  private static final List<String> NODES = List.of("a", "b", "c", "d");
  private static final String IDLE = "this node is not waiting for a roll call; nothing was done";

  private final RecoveryOrders orders = new RecoveryOrders();

  @Test
  void aFailureAfterANodeHasGoneOnSaysWhichNodesHaveTheirOrders() {
    assertThatThrownBy(() -> orders.giveTo(NODES, failingAt("c", "the roll call goes on")))
        .isInstanceOf(RecoveryOrders.HalfDone.class)
        .hasMessageContainingAll("has begun on a, b,", "order to c failed", "none was sent to d");
  }

  @Test
  void aFailureBeforeAnyNodeHasGoneOnIsPassedOnAsItIs() {
    assertThatThrownBy(() -> orders.giveTo(NODES, failingAt("c", IDLE)))
        .isInstanceOf(TidemarkException.class);
  }

  @Test
  void onlyTheOperatorsOwnWordKeepsEntriesUntilANodeHasGoneOn() {
    orders.keep = "3.7";
    List<TxId> kept = new ArrayList<>();

    boolean hasBegun =
        orders.giveTo(
            NODES,
            (node, _, keep) -> {
              kept.add(keep);
              return node.equals("a") ? IDLE : "the roll call goes on";
            });

    assertThat(hasBegun).isTrue();
    assertThat(kept.subList(0, 2)).containsOnly(new TxId(3, 7));
    assertThat(kept.subList(2, 4)).allMatch(keep -> keep.term() == Long.MAX_VALUE);
  }

  private static RecoveryOrders.Order failingAt(String silent, String othersAccount) {
    return (node, _, _) -> {
      if (node.equals(silent)) {
        throw TidemarkException.unavailable("cannot reach " + node);
      }
      return othersAccount;
    };
  }
}
