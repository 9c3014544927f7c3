package io.tidemark.server.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.log.Compression;
import io.tidemark.log.DataFolder;
import io.tidemark.log.Witness;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.replica.time.MajorityClock;
import io.tidemark.server.app.BuiltIn;
import io.tidemark.server.app.JarLibrary;
import io.tidemark.server.archive.EarlierRestore;
import io.tidemark.server.config.ConfigException;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.LastingPlaces;
import io.tidemark.server.config.Logbooks;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.founding.NodeFounding;
import io.tidemark.server.identity.NodeTls;
import io.tidemark.server.placement.KnownAddresses;
import io.tidemark.store.os.Exit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node. A supervisor thread takes up changed certificates and addresses, and starts the node's
 * parts afresh after a repair, a founding order, or a {@link FailureKind} of the disk. Any other
 * failure halts the process at once: what is on disk is always fit for a crash, and what is in
 * memory can no longer be trusted.
 */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final long RELOAD_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int FAILURE_EXIT_CODE = 70;

  private static final int MOST_BAD_WRITES = 3;
  private static final long BAD_WRITES_COUNT_NANOS = Duration.ofMinutes(10).toNanos();

  private final FailureHandler failures =
      new FailureHandler(this::failed, () -> Runtime.getRuntime().halt(FAILURE_EXIT_CODE));
  private final Queue<Long> badWritesNanos = new ConcurrentLinkedQueue<>();
  private final Path configFile;
  private final NodeTls tls;
  private final JarLibrary applications;
  private final KnownAddresses addresses;
  private final DataFolder folder;
  private final Witness witness;
  private final DutyLoop supervisor = new DutyLoop("supervisor", this::supervise, Node::halt);
  private final AtomicReference<@Nullable Opening> due = new AtomicReference<>();
  private final CountDownLatch stopped = new CountDownLatch(1);

  /** As the file has it, without the {@link #addresses}. */
  private NodeConfig config;

  /** Null while the disk has no room to open the storage again. */
  private volatile @Nullable Assembly assembly;

  private String lastComplaint = "";
  private boolean hasStarted;

  private Node(Path configFile) throws IOException {
    this.configFile = configFile;
    config = ConfigFile.read(configFile);
    config.requireFiles();
    tls = NodeTls.load(config);
    JarLibrary.check(config.applications());
    folder = openDataFolder(config);
    for (String warning : LastingPlaces.warnings(config.data(), Logbooks.here())) {
      LOG.warn("This node runs, though {}", warning);
    }
    try {
      config.listen().requireFree();
      applications =
          new JarLibrary(
              folder.path().resolve("applications"), config.applications(), BuiltIn.load());
      addresses = new KnownAddresses(new FileDisk(folder.path()), supervisor::wake);
      witness = Witness.open(config.witness(), config.lineage(), config.name());
      assembly = assemble(Opening.AS_IT_IS);
      hasStarted = true;
    } catch (IOException | RuntimeException e) {
      folder.close();
      throw e;
    }
  }

  /** Makes this process a node, which serves once its peers have confirmed it. */
  public static Node start(Path configFile) throws IOException {
    Compression.load();
    var node = openOnceThereIsSpace(configFile);
    Thread.setDefaultUncaughtExceptionHandler(node.failures);
    node.supervisor.start();
    LOG.info("Node {} of cluster {} is listening", node.config.name(), node.config.cluster());
    return node;
  }

  /** Opening the store writes to it. Exiting would only have the service manager try again. */
  private static Node openOnceThereIsSpace(Path configFile) throws IOException {
    for (boolean told = false; ; told = true) {
      try {
        return new Node(configFile);
      } catch (IOException | RuntimeException e) {
        if (FailureKind.of(e) != FailureKind.DISK_FULL) {
          throw e;
        }
        if (!told) {
          sayDiskIsFull(e);
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(RELOAD_NANOS));
      }
    }
  }

  private static DataFolder openDataFolder(NodeConfig config) {
    try {
      return DataFolder.open(config.data(), config.lineage(), config.name());
    } catch (UncheckedIOException e) {
      if (FailureKind.of(e) == FailureKind.DISK_FULL
          || (Files.isDirectory(config.data()) && Files.isWritable(config.data()))) {
        throw e;
      }
      throw new ConfigException(
          "data", "names a folder that cannot be made or written: " + e.getCause());
    }
  }

  /** Returns once the node has been closed. */
  public void awaitStop() {
    Uninterruptibles.awaitUninterruptibly(stopped);
  }

  @Override
  public synchronized void close() {
    if (stopped.getCount() > 0) {
      supervisor.close();
      if (assembly != null) {
        assembly.exit();
      }
      folder.close();
      stopped.countDown();
    }
  }

  private Assembly assemble(Opening opening) throws IOException {
    var clock = new MajorityClock(InstantSource.system(), BootClock::nowNanos);
    var parts =
        new StartupRecovery.Parts() {
          @Override
          public Storage open(boolean withState) {
            var founding = new NodeFounding(configFile, config, folder);
            return Storage.open(config, folder, witness, founding, clock, withState);
          }

          @Override
          public Assembly startOn(Storage storage) throws IOException {
            if (!hasStarted) {
              requireUpgradable(storage);
            }
            clock.recall(LoggedTime.read(storage.log()));
            return new Assembly(
                withKnownAddresses(),
                tls,
                applications,
                addresses,
                clock,
                storage,
                Node.this::reopenSoon,
                failures::failed);
          }
        };
    return new StartupRecovery(folder, witness, !withKnownAddresses().peers().isEmpty(), parts)
        .assemble(opening);
  }

  private void requireUpgradable(Storage storage) throws IOException {
    try {
      EarlierRestore.requireArchived(config, storage.log().log());
    } catch (IOException | RuntimeException e) {
      storage.close();
      throw e;
    }
  }

  private NodeConfig withKnownAddresses() {
    return addresses.applyTo(config);
  }

  private void reopenSoon() {
    due.compareAndSet(null, Opening.AS_IT_IS);
    supervisor.wake();
  }

  /** Takes whatever has ended one of the node's threads. */
  private void failed(Throwable failure) {
    FailureKind kind = FailureKind.of(failure);
    // What follows from an earlier failure goes with the parts that are about to be closed.
    if (kind == FailureKind.BROKEN && (due.get() == null || failure instanceof Error)) {
      halt(failure);
    }
    if (kind == FailureKind.BADLY_STORED && due.get() == null && isDiskSpoilingFiles()) {
      halt(failure);
    }
    LOG.error("The node opens its storage again: {}", failure.toString());
    due.compareAndSet(
        null, kind == FailureKind.STATE_DAMAGED ? Opening.WITHOUT_STATE : Opening.AS_IT_IS);
    supervisor.wake();
  }

  /** Counts a badly stored file, and says whether they come so often that going on is futile. */
  private boolean isDiskSpoilingFiles() {
    long nowNanos = System.nanoTime();
    badWritesNanos.removeIf(then -> nowNanos - then > BAD_WRITES_COUNT_NANOS);
    badWritesNanos.add(nowNanos);
    return badWritesNanos.size() >= MOST_BAD_WRITES;
  }

  /** Any thread may ask. */
  boolean drainIsBehind() {
    Assembly running = assembly;
    return running != null && running.drainIsBehind();
  }

  private long supervise() {
    Assembly running = assembly;
    if (running != null && due.get() == null) {
      Optional<Opening> planned = running.stepRepair();
      if (planned.isPresent()) {
        running.retire();
        due.set(planned.get());
      }
    }
    Opening opening = due.get();
    if (opening != null) {
      reopen(opening);
    }
    reload();
    addresses.save();
    if (assembly != null && assembly.reconfigure(withKnownAddresses())) {
      LOG.info("Took up the new list of members and addresses");
    }
    return RELOAD_NANOS;
  }

  private void reopen(Opening opening) {
    Assembly running = assembly;
    if (running != null) {
      running.close();
      assembly = null;
    }
    due.set(null);
    try {
      assembly = assemble(opening);
    } catch (IOException | RuntimeException e) {
      if (FailureKind.of(e) != FailureKind.DISK_FULL) {
        halt(e);
      }
      if (running != null) {
        sayDiskIsFull(e);
      }
      due.set(opening);
    }
  }

  private static void sayDiskIsFull(Exception failure) {
    LOG.error("The disk is full. The node starts once there is space: {}", failure.getMessage());
  }

  /** A file that is being rewritten may be unreadable for a moment, so the old settings stay. */
  private void reload() {
    try {
      if (tls.reload()) {
        LOG.info("Took up a new certificate");
      }
      config = config.withAddressesOf(ConfigFile.read(configFile));
      lastComplaint = "";
    } catch (IOException | RuntimeException e) {
      if (!lastComplaint.equals(e.toString())) {
        lastComplaint = e.toString();
        LOG.warn("Keeping the present settings: {}", e.getMessage());
      }
    }
  }

  private static void halt(Throwable failure) {
    try {
      LOG.error("The node stops", failure);
      System.err.close(); // Lets the line out of its queue.
    } finally { // There may be no memory for the line.
      Exit.now(FAILURE_EXIT_CODE);
    }
  }
}
