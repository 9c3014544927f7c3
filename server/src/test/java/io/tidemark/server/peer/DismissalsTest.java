package io.tidemark.server.peer;

import static io.tidemark.server.peer.TestNetwork.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that have been replaced hear of it, although no link is ever made. */
class DismissalsTest {
  private static final Head RECOVERED =
      new Head(
          new Epoch(new HistoryId("a".repeat(2 * HistoryId.BYTES)), 5000),
          new TxId(5000, 9),
          1,
          8,
          2);

  private TestNetwork network;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    network = new TestNetwork(folder, "old", "new");
  }

  @AfterEach
  void close() {
    network.close();
  }

  @Test
  void aRevokedNodeIsShownTheRecoveryAndItsOwnHeadCountsForNothing() throws IOException {
    network.revokedNames.add("old");
    Set<String> shown = ConcurrentHashMap.newKeySet();
    for (String name : network.addresses.keySet()) {
      network
          .start(name)
          .dismissals()
          .exchangeHeads(() -> RECOVERED, (head, _) -> shown.add(name + " " + head.id()));
    }

    await("the old node has heard", () -> shown.contains("old 5000.9"));
    assertThat(shown).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSuccessorTellsANodeThatDoesNotKnowIt(boolean isRevoked) throws IOException {
    if (isRevoked) {
      network.revokedNames.add("old");
    }
    var newAddress = network.addresses.remove("new");
    Set<String> heard = ConcurrentHashMap.newKeySet();
    Dismissals old = network.start("old").dismissals();
    old.onTakeOver(heard::add);
    var oldAddress = network.addresses.remove("old");
    network.addresses.put("new", newAddress);
    Peers successor = network.start(network.config("new").withHistory(7, null));
    successor.dismissals().setTakenOver(true);

    var pace = RateLimiter.create(1);
    await(
        "the old node has heard",
        () -> {
          if (pace.tryAcquire()) {
            successor.dismiss(oldAddress);
          }
          return !heard.isEmpty();
        });
    assertThat(heard).singleElement().asString().contains("taken over by incarnation 7");
  }
}
