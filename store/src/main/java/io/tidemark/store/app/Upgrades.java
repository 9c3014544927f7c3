package io.tidemark.store.app;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.StoredTransaction;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides the next step towards the versions that should be active. An upgrade begins when all
 * voters list another version because one's listing has changed, or when an operator asks for one.
 * Once none is due, the steps delete dropped tables and unused indexes.
 */
public final class Upgrades {
  /** Enough to keep all executors at work. Members' writes still get their turns on them. */
  private static final int PAGES_AT_ONCE = 12;

  private final DeployedCatalogs catalogs;
  private final boolean isEmbedded;

  /**
   * Serves one store.
   *
   * @param isEmbedded whether it has no voters that come and go. A version may then also declare a
   *     plain table that has rows, which in a cluster any member could have planted
   */
  public Upgrades(DeployedCatalogs catalogs, boolean isEmbedded) {
    this.catalogs = catalogs;
    this.isEmbedded = isEmbedded;
  }

  /** A transaction that takes one step, or null if there is none that this node can take. */
  public @Nullable Operation nextStep(Reader state, Census census) {
    List<DueStep> due = dueSteps(state, census, Cutter.NOWHERE);
    return due.isEmpty() ? null : due.getFirst().operation();
  }

  /** The steps that this node can take now. Any of them may be taken late, twice or never. */
  public List<DueStep> dueSteps(Reader state, Census census, Cutter cutter) {
    Consumer<StoredTransaction> planned = plan(state, census);
    if (planned == null) {
      return List.of();
    }
    List<DueStep> ofPass =
        planned instanceof Advance advance ? advance.stepsOfPass(state, cutter) : List.of();
    if (!ofPass.isEmpty()) {
      return ofPass;
    }
    // The state may have moved on by the time that it runs, so it decides again.
    return List.of(
        step(
            "next",
            tx -> {
              Consumer<StoredTransaction> step = plan(tx, census);
              if (step != null) {
                step.accept(tx);
              }
            }));
  }

  private static DueStep step(String name, Consumer<StoredTransaction> body) {
    return new DueStep(name, new Operation.Inline(tx -> body.accept((StoredTransaction) tx)));
  }

  /** Asks for a version again, as {@link Activation} does for an operator. */
  public static void want(Transaction tx, String version) {
    tx.put(Deployment.TABLE, Deployment.WANTED, Bytes.utf8(version));
  }

  /** Has every application's indexes held against its rows again, and the wrong ones built anew. */
  public static void checkIndexesAgain(Transaction tx) {
    Tenures.forgetChecks(tx);
    Deployment.beginEpoch(tx); // That has the leader look for work.
  }

  /** Whether a request for a version has yet to be taken up. */
  public static boolean isAnyWanted(Reader state) {
    return state.get(Deployment.TABLE, Deployment.WANTED) != null;
  }

  private @Nullable Consumer<StoredTransaction> plan(Reader state, Census census) {
    SortedMap<String, Deployment> all = Deployment.all(state);
    SortedSet<String> names = census.applications();
    names.addAll(all.keySet());
    for (String name : names) {
      Deployment now = all.getOrDefault(name, Deployment.NEW);
      String listed = census.unanimous(name);
      // A first version does not wait for a voter that is down, as there is no other to run.
      // One that was built in has rows already, and so waits as any later version does.
      boolean counts =
          census.isComplete()
              || (census.isSettled() && !all.containsKey(name) && !wasBuiltIn(name, listed));
      if (listed != null && counts && !listed.equals(now.agreed())) {
        boolean isWanted =
            (isEmbedded || Listings.hasAnyChanged(name, now, census, state))
                && !keepsOperatorsChoice(name, now, listed, state);
        return tx -> {
          if (isWanted) {
            upgrade(name, now.withAgreed(listed), tx).aimAt(listed);
          } else {
            now.withAgreed(listed).store(name, tx);
          }
          if (!isEmbedded) {
            new Listings(listed, census.listings(name)).store(name, tx);
          }
        };
      }
      Listings due =
          isEmbedded || !all.containsKey(name) ? null : Listings.due(name, now, census, state);
      if (due != null) {
        return tx -> due.store(name, tx);
      }
    }
    Bytes wanted = state.get(Deployment.TABLE, Deployment.WANTED);
    if (wanted != null && wanted.asUtf8().startsWith(Deployment.REMOVAL)) {
      String name = wanted.asUtf8().substring(Deployment.REMOVAL.length());
      return tx -> {
        tx.delete(Deployment.TABLE, Deployment.WANTED);
        upgrade(name, all.getOrDefault(name, Deployment.NEW), tx).aimAt(Deployment.NONE);
      };
    }
    if (wanted != null && census.isSettled()) {
      String version = wanted.asUtf8();
      List<String> holders = names.stream().filter(name -> census.anyHolds(name, version)).toList();
      return tx -> {
        tx.delete(Deployment.TABLE, Deployment.WANTED);
        holders.forEach(
            name -> upgrade(name, all.getOrDefault(name, Deployment.NEW), tx).aimAt(version));
      };
    }
    for (Map.Entry<String, Deployment> each : all.entrySet()) {
      String name = each.getKey();
      Deployment.Upgrade next = each.getValue().next();
      ApplicationVersion code = next == null ? null : catalogs.library().find(name, next.version());
      if (code != null
          && code.tableNames().stream().anyMatch(table -> TableDrop.of(table, state) != null)) {
        return TableDrop::deletePage; // The version must not meet half of the old rows.
      }
      if (code != null) {
        return new Advance(name, each.getValue(), code);
      }
      if (next != null && census.isSettled() && !census.anyHolds(name, next.version())) {
        return tx -> upgrade(name, each.getValue(), tx).refuse("no running voter holds it");
      }
    }
    for (Map.Entry<String, Deployment> each : all.entrySet()) {
      Deployment now = each.getValue();
      if (isDueForACheck(each.getKey(), now, state)) {
        return tx ->
            now.withNext(new Deployment.Upgrade(now.active(), null)).store(each.getKey(), tx);
      }
    }
    if (TableDrop.any(state)) {
      return TableDrop::deletePage;
    }
    return UnusedBuilds.any(state) ? UnusedBuilds::deletePage : null;
  }

  /** An upgrade to the active version itself checks its indexes, and builds the wrong ones anew. */
  private boolean isDueForACheck(String application, Deployment now, Reader state) {
    ApplicationVersion code = catalogs.library().find(application, now.active());
    return code != null
        && code.hasIndexes()
        && now.next() == null
        && (now.refused() == null || !now.refused().version().equals(now.active()))
        && !Tenures.isChecked(application, now.active(), state);
  }

  /**
   * Taking an outdated jar out of the configurations must not stop its successor. Nor may a change
   * of the listed libraries bring back a jar that an operator has replaced or removed.
   */
  private boolean keepsOperatorsChoice(
      String application, Deployment now, String listed, Reader state) {
    if (listed.equals(Deployment.NONE)) {
      return runsDeployedVersion(now, state);
    }
    String lastAimedAt = now.next() == null ? now.active() : now.next().version();
    boolean followsListing =
        now.agreed().equals(Deployment.NONE)
            || now.agreed().equals(lastAimedAt)
            || (now.refused() != null && now.agreed().equals(now.refused().version()));
    Library library = catalogs.library();
    boolean isSurelyANewJar =
        library.holdings().holds(application, now.agreed())
            && !library.differOnlyInLibraries(now.agreed(), listed);
    return !followsListing && !isSurelyANewJar;
  }

  private static boolean runsDeployedVersion(Deployment deployment, Reader state) {
    return deployment.versionsInUse().stream()
        .map(version -> StoredJars.find(state, version))
        .anyMatch(stored -> stored != null && stored.deployed());
  }

  private boolean wasBuiltIn(String application, @Nullable String version) {
    ApplicationVersion code =
        version == null ? null : catalogs.library().find(application, version);
    return code != null && code.wasBuiltIn();
  }

  private UpgradeStep upgrade(String name, Deployment now, StoredTransaction tx) {
    return new UpgradeStep(
        name, now, tx, new Suitability(catalogs.builtIn(), isEmbedded), catalogs.library());
  }

  /** The way on for an upgrade whose code this node holds. */
  private final class Advance implements Consumer<StoredTransaction> {
    private final String application;
    private final Deployment planned;
    private final ApplicationVersion code;

    Advance(String application, Deployment planned, ApplicationVersion code) {
      this.application = application;
      this.planned = planned;
      this.code = code;
    }

    @Override
    public void accept(StoredTransaction tx) {
      upgrade(application, planned, tx).advance(code);
    }

    /** The cut or the pages that the first unfinished index waits for, if it waits for any. */
    List<DueStep> stepsOfPass(Reader state, Cutter cutter) {
      Deployment.Upgrade next = Objects.requireNonNull(planned.next());
      if (next.builds() == null) {
        return List.of();
      }
      for (IndexBuild build : IndexBuild.allOf(application, code, next)) {
        if (build.hasObjection(state)) {
          break;
        }
        if (!build.isDone(state)) {
          return build.isCut(state) ? pages(build, state) : List.of(cut(build, state, cutter));
        }
      }
      return List.of();
    }

    private DueStep cut(IndexBuild build, Reader state, Cutter cutter) {
      List<Bytes> cuts = cutter.cut(build.walked(state));
      return whileUnchanged(
          "cut",
          tx -> {
            if (!build.isDone(tx) && !build.isCut(tx)) {
              build.cut(tx, cuts);
            }
          });
    }

    private List<DueStep> pages(IndexBuild build, Reader state) {
      return build.openParts(state, PAGES_AT_ONCE).stream()
          .map(
              part ->
                  whileUnchanged(
                      part.asUtf8(), tx -> upgrade(application, planned, tx).doPage(build, part)))
          .toList();
    }

    private DueStep whileUnchanged(String name, Consumer<StoredTransaction> body) {
      return step(
          name,
          tx -> {
            Bytes row = tx.get(Deployment.TABLE, Bytes.utf8(application));
            if (row != null && Json.readKnown(row, Deployment.class).equals(planned)) {
              body.accept(tx);
            }
          });
    }
  }
}
