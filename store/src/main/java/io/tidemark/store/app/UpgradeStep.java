package io.tidemark.store.app;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Declaration;
import io.tidemark.store.app.Deployment.Upgrade;
import io.tidemark.store.txn.StoredTransaction;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One transaction of an application's upgrade. In order, the steps aim at a version, choose a build
 * for each of its indexes, check or fill those page by page, and activate it.
 */
record UpgradeStep(
    String application,
    Deployment now,
    StoredTransaction tx,
    Suitability suitability,
    Library library) {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeStep.class);

  /** Gives up any other upgrade, and begins one to this version. */
  void aimAt(String version) {
    if (now.next() != null && now.next().version().equals(version)) {
      now.store(application, tx);
      return;
    }
    abandon();
    if (version.equals(now.active())) {
      now.withNext(null).store(application, tx);
    } else if (version.equals(Deployment.NONE)) {
      noteWhatEnds(List.of());
      now.withActive(version, List.of(), List.of()).store(application, tx);
    } else {
      now.withNext(new Upgrade(version, null)).store(application, tx);
    }
  }

  void refuse(String reason) {
    abandon();
    now.withRefusal(new Deployment.Refusal(next().version(), reason)).store(application, tx);
  }

  /** Takes the upgrade under way one step further, unless a pass has pages left. */
  void advance(ApplicationVersion code) {
    if (next().builds() == null) {
      ifSuitable(code, () -> chooseBuilds(code));
      return;
    }
    for (IndexBuild build : IndexBuild.allOf(application, code, next())) {
      if (build.hasObjection(tx)) {
        startAgain(build);
        return;
      }
      if (!build.isDone(tx)) {
        build.endPassIfFinished(tx);
        return;
      }
    }
    // Once more, as a table that was empty at the start may have been written since.
    ifSuitable(code, () -> activate(code));
  }

  private void ifSuitable(ApplicationVersion code, Runnable step) {
    String objection = suitability.objectionTo(application, code, tx);
    if (objection == null) {
      step.run();
    } else {
      refuse(objection);
    }
  }

  private void chooseBuilds(ApplicationVersion code) {
    SortedMap<String, String> builds = new TreeMap<>();
    for (Table table : code.tables()) {
      for (Index index : table.indexes()) {
        String existing = existingBuilds(table.name()).get(index.name());
        // A build of release 0.1.0 cannot be read by ranges, so it is replaced.
        boolean mayServe = existing != null && Declaration.isNumbered(existing);
        builds.put(table.name() + "/" + index.name(), mayServe ? existing : newBuild(index));
      }
    }
    now.withNext(new Upgrade(next().version(), builds)).store(application, tx);
  }

  void doPage(IndexBuild build, Bytes part) {
    try {
      build.doPage(tx, part);
    } catch (IndexBuild.BadRow e) {
      LOG.warn("Application {} cannot be upgraded", application, e);
      refuse(String.valueOf(e.getMessage()));
    }
  }

  private void startAgain(IndexBuild build) {
    if (!build.isExisting(tx)) {
      refuse("index " + build.name() + " threw on a row that was written during the upgrade");
      return;
    }
    if (next().version().equals(now.active())) {
      LOG.warn(
          "Index {} does not match its rows, and is built anew. Its extractor must depend on the row alone",
          build.name());
    }
    SortedMap<String, String> builds = new TreeMap<>(builds());
    builds.put(build.name(), newBuild(build.entries().index()));
    now.withNext(new Upgrade(next().version(), builds)).store(application, tx);
  }

  private void activate(ApplicationVersion code) {
    noteWhatEnds(code.parts());
    if (!next().version().equals(now.active())
        && StoredJars.hasLaterThan(application, next().version(), tx)) {
      Tenures.noteGoingBack(application, next().version(), tx);
    }
    if (code.hasIndexes()) {
      Tenures.noteChecked(application, next().version(), tx);
    }
    for (Table table : code.tables()) {
      if (!now.tables().contains(table.name()) && !suitability.hasHadUndeclared(table, code, tx)) {
        Tenures.noteBeginning(application, table.name(), tx);
      }
      SortedMap<String, String> indexes = new TreeMap<>();
      for (Index index : table.indexes()) {
        String build = builds().get(table.name() + "/" + index.name());
        indexes.put(index.name(), Objects.requireNonNull(build));
      }
      if (code.wasBuiltIn() && Declaration.of(table.name(), tx) == null) {
        // A built-in table's builds have the names of their indexes.
        indexes.keySet().forEach(build -> UnusedBuilds.add(tx, table.name(), build));
      }
      existingBuilds(table.name()).values().stream()
          .filter(build -> !indexes.containsValue(build))
          .forEach(build -> UnusedBuilds.add(tx, table.name(), build));
      var declaration = new Declaration(table.layout(), indexes);
      tx.put(Declaration.TABLE, Bytes.utf8(table.name()), declaration.encode());
    }
    deleteNotes();
    now.withActive(next().version(), code.tableNames(), code.procedureNames())
        .store(application, tx);
  }

  private void noteWhatEnds(List<Application> next) {
    Tenures.noteWhatEnds(application, now, library.find(application, now.active()), next, tx);
  }

  /** Lets go of the builds that the upgrade under way has begun, if there is one. */
  private void abandon() {
    if (now.next() != null && now.next().builds() != null) {
      builds()
          .forEach(
              (index, build) -> {
                String table = IndexBuild.tableOf(index);
                if (!existingBuilds(table).containsValue(build)) {
                  UnusedBuilds.add(tx, table, build);
                }
              });
      deleteNotes();
    }
  }

  private void deleteNotes() {
    KeyRange own = KeyRange.prefix(Bytes.utf8(application + "/"));
    for (Row note : tx.scan(IndexBuild.NOTES, own, Integer.MAX_VALUE)) {
      tx.delete(IndexBuild.NOTES, note.key());
    }
  }

  private Map<String, String> existingBuilds(String table) {
    Declaration declared = Declaration.of(table, tx);
    return declared == null ? Map.of() : declared.indexes();
  }

  private String newBuild(Index index) {
    return Declaration.build(index.name(), Deployment.nextEpoch(tx));
  }

  private Upgrade next() {
    return Objects.requireNonNull(now.next());
  }

  private SortedMap<String, String> builds() {
    return Objects.requireNonNull(next().builds());
  }
}
