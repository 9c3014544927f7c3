package io.tidemark.server.app;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Reader;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.app.Deployment;
import io.tidemark.store.app.StoredJars;
import io.tidemark.store.app.StoredVersion;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.StoredTransaction;
import io.tidemark.store.window.SettingsCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies versions between a node's {@link JarLibrary} and the {@link StoredJars}. One thread. */
public final class JarExchange {
  private static final Logger LOG = LoggerFactory.getLogger(JarExchange.class);
  private static final long RETRY_NANOS = Duration.ofMinutes(1).toNanos();

  private final JarLibrary library;
  private final LongSupplier nanoClock;
  private final Queue<Operation> steps = new ArrayDeque<>();

  /** When the copy of each of these versions was last begun, if that was lately. */
  private final Map<String, Long> triedNanos = new HashMap<>();

  private List<StoredVersion> stored = List.of();
  private long changesRead;
  private Set<String> inUse = Set.of();
  private @Nullable SettingsCache settingsRead;

  public JarExchange(JarLibrary library, LongSupplier nanoClock) {
    this.library = library;
    this.nanoClock = nanoClock;
  }

  /** Adds to the library each committed version that it lacks, or whose files are damaged. */
  public void fetch(Store store) {
    Reader committed = new LatestCommitted(store);
    long changes = StoredJars.changeCount(committed);
    if (changes != changesRead) {
      stored =
          StoredJars.versions(committed).stream()
              .map(row -> StoredJars.decode(row.value()))
              .toList();
      changesRead = changes;
    }
    readVersionsInUse(store);
    Set<String> wanted = new HashSet<>(inUse);
    stored.forEach(version -> wanted.add(version.name()));
    library.keep(wanted, inUse);
    for (StoredVersion version : stored) {
      String name = version.name();
      if (!library.canRun(version) && mayTry(name)) {
        try {
          List<Bytes> jars =
              version.jars().stream().map(jar -> StoredJars.read(committed, jar)).toList();
          library.add(version, jars);
        } catch (IOException | UncheckedIOException | DiskFullException | TidemarkException e) {
          LOG.warn("Cannot take up version {}: {}", name, e.getMessage());
        }
      }
    }
  }

  /** It scans only if a setting has changed, as a scan looks at every write in the window. */
  private void readVersionsInUse(Store store) {
    try (Snapshot committed = store.committedSnapshot()) {
      SettingsCache settings = committed.settings();
      if (settings == null || !settings.equals(settingsRead)) {
        inUse =
            Deployment.all(committed).values().stream()
                .flatMap(each -> each.versionsInUse().stream())
                .collect(Collectors.toUnmodifiableSet());
        settingsRead = settings;
      }
    }
  }

  /**
   * For a leader: the next transaction that stores a version which is in use, and so far only in
   * the nodes' folders. Null if there is none. After a step that was lost, the last one is refused,
   * and the copy begins again a minute later.
   */
  public @Nullable Operation nextStep(Reader head, Collection<Deployment> deployments) {
    for (Deployment deployment : deployments) {
      for (String name : deployment.versionsInUse()) {
        if (steps.isEmpty()
            && library.canRun(name)
            && StoredJars.find(head, name) == null
            && mayTry(name)) {
          planToStore(name);
        }
      }
    }
    return steps.poll();
  }

  private void planToStore(String name) {
    try {
      PackedVersion packed = library.pack(name, false);
      packed.pieces().forEach(piece -> plan(tx -> StoredJars.putPiece(tx, piece)));
      plan(tx -> StoredJars.putVersion(tx, packed.version()));
    } catch (IOException | TidemarkException e) {
      LOG.warn("Version {} is in no backup, so keep its jars: {}", name, e.getMessage());
    }
  }

  private void plan(Consumer<StoredTransaction> step) {
    steps.add(new Operation.Inline(tx -> step.accept((StoredTransaction) tx)));
  }

  private boolean mayTry(String name) {
    long now = nanoClock.getAsLong();
    triedNanos.values().removeIf(then -> now - then >= RETRY_NANOS);
    return triedNanos.putIfAbsent(name, now) == null;
  }
}
