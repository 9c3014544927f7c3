package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Snapshot;
import io.tidemark.store.app.Activation;
import io.tidemark.store.app.ApplicationVersion;
import io.tidemark.store.app.Census;
import io.tidemark.store.app.DeployedCatalogs;
import io.tidemark.store.app.HeldVersions;
import io.tidemark.store.app.Library;
import io.tidemark.store.app.StoredJars;
import io.tidemark.store.app.StoredVersion;
import io.tidemark.store.app.Upgrades;
import io.tidemark.store.os.ContextLoader;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.StoredTransaction;
import io.tidemark.store.window.WindowLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A getter may overwrite what is stored under its name, unless a later version has been there. */
class GoingBackTest {
  private static final Table CARDS = Table.of("cards", Table.Layout.SMALL);
  private static final Bytes KEY = Bytes.utf8("ada");

  record First(long used) {
    public long getLimit() {
      return 10;
    }
  }

  record Second(long used) {
    public long getLimit() {
      return 20;
    }
  }

  record Third(long used, long limit) {}

  record Nothing() {}

  private record Jar(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application, ContextLoader.Owner {
    @Override
    public ClassLoader loader() {
      return Jar.class.getClassLoader();
    }
  }

  private final Map<String, ApplicationVersion> versions = new HashMap<>();
  private final Library library =
      new Library() {
        @Override
        public HeldVersions holdings() {
          return new HeldVersions(Map.of(), Map.of("app", List.copyOf(versions.keySet())));
        }

        @Override
        public ApplicationVersion find(String application, String version) {
          return versions.get(version);
        }
      };
  private final Leader leader =
      new Leader(
          new WindowLimits(1 << 20, 1 << 30, 1 << 10),
          store -> new DeployedCatalogs(store, List.of(), library));
  private final Upgrades upgrades = new Upgrades((DeployedCatalogs) leader.catalogs, false);

  @Test
  void aNewVersionMayChangeAGettersRule() {
    deploy(new First(1));
    assertThat(call("open")).isInstanceOf(Outcome.Applied.class);

    deploy(new Second(1));

    assertThat(call("rewrite")).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void anOlderVersionsGetterOverwritesNoStoredField() {
    deploy(new First(1));
    deploy(new Third(1, 5000));
    assertThat(call("open")).isInstanceOf(Outcome.Applied.class);

    deploy(new First(1));
    assertThat(call("rewrite")).isInstanceOf(Outcome.Refused.class);

    deploy(new Third(1, 5000));
    assertThat(call("rewrite")).isInstanceOf(Outcome.Applied.class);
  }

  private Outcome call(String procedure) {
    return leader.execute(Leader.call(procedure, new Nothing())).outcome;
  }

  /** Stores and activates the version whose rows are of this card's type. */
  private void deploy(Record card) {
    Bytes jar = Bytes.utf8(card.getClass().getName());
    var stored =
        new StoredVersion(
            List.of(StoredVersion.StoredJar.of(jar)), List.of("App"), List.of("app"), false, true);
    versions.computeIfAbsent(stored.name(), _ -> versionOf(card));
    leader.execute(
        new Operation.Inline(
            tx -> {
              StoredJars.putPiece((StoredTransaction) tx, jar);
              StoredJars.putVersion((StoredTransaction) tx, stored);
            }));
    Operation step = Leader.call(Activation.PROCEDURE, new Activation.Wanted(stored.name()));
    while (step != null) {
      assertThat(leader.execute(step).outcome).isInstanceOf(Outcome.Applied.class);
      try (Snapshot head = leader.store.snapshot()) {
        step = upgrades.nextStep(head, new Census(Map.of("a", library.holdings()), true, true));
      }
    }
  }

  private static ApplicationVersion versionOf(Record card) {
    var open =
        new Procedure<>(
            "open",
            Nothing.class,
            (tx, _) -> {
              tx.put(CARDS, KEY, Json.write(card));
              return null;
            });
    var rewrite =
        new Procedure<>(
            "rewrite",
            Nothing.class,
            (tx, _) -> {
              tx.put(CARDS, KEY, Json.write(Json.readStored(tx.get(CARDS, KEY), card.getClass())));
              return null;
            });
    return new ApplicationVersion(List.of(new Jar("app", List.of(CARDS), List.of(open, rewrite))));
  }
}
