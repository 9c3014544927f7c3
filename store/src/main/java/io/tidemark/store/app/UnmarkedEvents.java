package io.tidemark.store.app;

import static java.util.Comparator.comparing;

import com.google.common.collect.Iterables;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Reader;
import io.tidemark.store.TablePast;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the types of event that deployments under a release before 0.4.0 may have left out. Those
 * left no {@linkplain Tenures mark}, so the versions of that time are asked, as far as the state or
 * this node still has them. Thread-safe.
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
  void addTo(TablePast past, String application, Deployment now, Reader state) {
    long throughSeqno = Tenures.unmarkedThrough(application, state);
    if (throughSeqno == 0) {
      return;
    }

    HeldVersions holdings = library.holdings();
    Set<String> onlyHeld =
        new LinkedHashSet<>(holdings.held().getOrDefault(application, List.of()));
    onlyHeld.remove(holdings.listed().getOrDefault(application, Deployment.NONE));
    List<String> stored = new ArrayList<>();
    for (Row row : StoredJars.versions(state).stream().sorted(comparing(Row::version)).toList()) {
      String name = row.key().asUtf8();
      onlyHeld.remove(name);
      if (row.version().seqno() <= throughSeqno
          && StoredJars.decode(row.value()).applications().contains(application)) {
        stored.add(name);
      }
    }
    past.unmarked(
        application, throughSeqno, () -> find(application, now, onlyHeld, stored, throughSeqno));
  }

  /** Of each table, the last of these versions to make events. One that fails may have made any. */
  private List<TablePast.Former> find(
      String application,
      Deployment now,
      Collection<String> onlyHeld,
      List<String> stored,
      long throughSeqno) {
    Map<String, TablePast.Former> last = new TreeMap<>();
    for (String name : Iterables.concat(onlyHeld, stored)) {
      List<String> known =
          tablesWithEvents.computeIfAbsent(new Version(application, name), this::load);
      List<String> ifUnknown = stored.contains(name) ? now.tables() : List.of();
      for (String table : Objects.requireNonNullElse(known, ifUnknown)) {
        last.put(table, Tenures.former(table, application, name, throughSeqno, library));
      }
    }
    return List.copyOf(last.values());
  }

  private @Nullable List<String> load(Version version) {
    ApplicationVersion code = library.find(version.application(), version.name());
    return code == null ? null : code.tablesWithEvents();
  }
}
