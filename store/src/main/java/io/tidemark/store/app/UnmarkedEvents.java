package io.tidemark.store.app;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.store.TablePast;
import io.tidemark.store.TablePast.Unmarked;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the types of event that deployments under a release before 0.4.0 have left out. Those left
 * no {@linkplain Tenures mark}, so the marks are worked out from the log, by the same rule: a
 * version whose code is gone may have made events of any of its tables. Thread-safe.
 */
final class UnmarkedEvents {
  private record Version(String application, String name) {}

  private final Library library;

  /** Loading a version takes long, and the library keeps few of them loaded. */
  private final Map<Version, List<String>> tablesWithEvents = new ConcurrentHashMap<>();

  UnmarkedEvents(Library library) {
    this.library = library;
  }

  /** It loads no code. That waits for a reader who is so far behind. */
  Unmarked of(
      String application, long throughSeqno, Map<String, Deployment> all, Set<String> declared) {
    List<String> ofOthers =
        all.entrySet().stream()
            .filter(each -> !each.getKey().equals(application))
            .flatMap(each -> each.getValue().tables().stream())
            .toList();
    List<String> possible =
        declared.stream().filter(table -> !ofOthers.contains(table)).sorted().toList();
    return new Past(application, throughSeqno, possible);
  }

  private final class Past implements Unmarked {
    private final String application;
    private final long throughSeqno;

    /** Stands for a version that the log no longer names. */
    private final Deployment unknown;

    Past(String application, long throughSeqno, List<String> possibleTables) {
      this.application = application;
      this.throughSeqno = throughSeqno;
      this.unknown = Deployment.NEW.withActive("unknown", possibleTables, List.of());
    }

    @Override
    public long throughSeqno() {
      return throughSeqno;
    }

    @Override
    public boolean showVersionAt(long seqno, List<Change> changes) {
      return changes.isEmpty()
          || changes.getFirst().seqno() <= seqno
          || !mayChangeVersion(changes.getFirst());
    }

    @Override
    public List<TablePast.Former> silencedAfter(long seqno, List<Change> changes) {
      List<TablePast.Former> silenced = new ArrayList<>();
      Deployment before = unknown;
      for (Change change : changes) {
        Deployment after = change.deployment() == null ? unknown : decode(change.deployment());
        if (before.equals(unknown) && !mayChangeVersion(change)) {
          before = after;
        }
        if (change.seqno() > seqno && !before.active().equals(after.active())) {
          List<String> kept = Objects.requireNonNullElse(withEvents(after), List.of());
          for (String table : Objects.requireNonNullElse(withEvents(before), before.tables())) {
            if (!kept.contains(table)) {
              silenced.add(
                  Tenures.former(table, application, before.active(), change.seqno(), library));
            }
          }
        }
        before = after;
      }
      return silenced;
    }

    /** Null if this node has no code of the active version. */
    private @Nullable List<String> withEvents(Deployment deployment) {
      return tablesWithEvents.computeIfAbsent(
          new Version(application, deployment.active()), UnmarkedEvents.this::load);
    }
  }

  /** An activation declares the version's tables, and a removal leaves it with none. */
  private static boolean mayChangeVersion(Unmarked.Change change) {
    if (change.deployment() == null) {
      return true;
    }
    Deployment after = decode(change.deployment());
    return after.next() == null
        && after.refused() == null
        && (change.declares() || after.tables().isEmpty());
  }

  private static Deployment decode(Bytes row) {
    return Json.readStored(row, Deployment.class);
  }

  private @Nullable List<String> load(Version version) {
    ApplicationVersion code = library.find(version.application(), version.name());
    return code == null ? null : code.tablesWithEvents();
  }
}
