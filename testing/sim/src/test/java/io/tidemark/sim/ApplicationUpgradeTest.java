package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.replica.propose.Write;
import io.tidemark.store.Snapshot;
import io.tidemark.store.app.ApplicationVersion;
import io.tidemark.store.app.Deployment;
import io.tidemark.store.app.HeldVersions;
import io.tidemark.store.app.Library;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The manual's upgrade and the way back, while leaders are killed and cut off. */
class ApplicationUpgradeTest {
  private final SortedMap<TxId, String> committedBy = new TreeMap<>();
  private Scenario s;
  private int calls;

  /** Its index has every row under the version's name, and its procedure returns that. */
  private record Version(String hash) implements Application {
    Table rows() {
      return Table.of("rows", Table.Layout.SMALL)
          .withIndex(Index.of("by", (_, _) -> Bytes.utf8(hash)));
    }

    @Override
    public String name() {
      return "app";
    }

    @Override
    public List<Table> tables() {
      return List.of(rows());
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of(
          new Procedure<>(
              "put",
              Integer.class,
              (tx, number) -> {
                for (int i = 0; i < 10; i++) {
                  tx.put(rows(), Bytes.ofLong((number * 7919L + i) % 1500), Bytes.EMPTY);
                }
                return hash;
              }));
    }
  }

  private record Jars(String listed, List<String> held) implements Library {
    @Override
    public HeldVersions holdings() {
      return new HeldVersions(Map.of("app", listed), Map.of("app", held));
    }

    @Override
    public ApplicationVersion find(String application, String version) {
      return held.contains(version) ? new ApplicationVersion(List.of(new Version(version))) : null;
    }
  }

  private final class Call implements Write {
    private final Request request =
        Request.of(
            new Principal("caller", Role.MEMBER), new Operation.Call("put", Json.write(calls++)));

    @Override
    public Request request() {
      return request;
    }

    @Override
    public void settled(Outcome.Applied outcome, TxStatus status) {
      if (status == TxStatus.COMMITTED) {
        committedBy.put(outcome.id(), Json.read(outcome.result().json(), String.class));
      }
    }

    @Override
    public void refused(TidemarkException reason) {}
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void theVersionChangesOnceForEachUpgradeAndItsIndexIsWhole(long seed) {
    s = new Scenario(Profile.reference(3), seed);
    callNowAndThen();
    upgrade(new Jars("old", List.of("old")));
    upgrade(new Jars("new", List.of("old", "new")));
    upgrade(new Jars("old", List.of("old", "new")));

    List<String> changes = new ArrayList<>();
    for (String version : committedBy.values()) {
      if (changes.isEmpty() || !changes.getLast().equals(version)) {
        changes.add(version);
      }
    }
    assertThat(changes).containsExactly("old", "new", "old");
  }

  private void callNowAndThen() {
    Node node = s.world.pick(s.cluster.machines()).node();
    if (node != null) {
      node.now(() -> node.service().submit(List.of(new Call())));
    }
    s.world.after(s.world.millis(5, 40), this::callNowAndThen);
  }

  private void upgrade(Jars jars) {
    for (Machine machine : s.cluster.machines()) {
      machine.kill();
      machine.install(jars);
      machine.start();
      s.await("it to serve", () -> machine.running().replicaStatus().serving());
    }
    for (int fault = 0; fault < 2; fault++) {
      s.run(ofMillis(s.world.random().nextInt(150)));
      Machine leader = s.leader();
      s.isolate(leader);
      s.run(ofMillis(s.world.random().nextInt(1500)));
      if (s.world.chance(0.5)) {
        leader.kill();
      }
      s.cluster.heal(s.cluster.machines());
      s.await(
          "all to serve",
          () -> s.cluster.nodes().stream().allMatch(node -> node.replicaStatus().serving()));
    }
    s.await(
        "the version to be active",
        () -> s.cluster.nodes().stream().allMatch(node -> isActive(node, jars.listed())));
    int before = committedBy.size();
    s.await("more commits", () -> committedBy.size() > before + 100);
    Table rows = new Version(jars.listed()).rows();
    for (Node node : s.cluster.nodes()) {
      try (Snapshot state = node.storage().store().committedSnapshot()) {
        assertThat(state.lookup(rows, rows.indexes().getFirst(), Bytes.utf8(jars.listed()), 9999))
            .isNotEmpty()
            .isEqualTo(state.scan(rows, KeyRange.ALL, 9999));
      }
    }
  }

  private static boolean isActive(Node node, String version) {
    try (Snapshot state = node.storage().store().committedSnapshot()) {
      return Deployment.all(state).getOrDefault("app", Deployment.NEW).active().equals(version);
    }
  }
}
