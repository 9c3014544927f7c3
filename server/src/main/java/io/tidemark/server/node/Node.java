package io.tidemark.server.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.log.DataFolder;
import io.tidemark.log.Packing;
import io.tidemark.log.Witness;
import io.tidemark.server.app.BuiltIn;
import io.tidemark.server.app.JarLibrary;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.FoundingPermit;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.identity.NodeTls;
import io.tidemark.server.time.MajorityClock;
import io.tidemark.store.os.Exit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node. A supervisor thread takes up changed certificates and addresses, and starts the node
 * afresh if its data turns out to be damaged. Any other failure halts the process at once: what is
 * on disk is always fit for a crash, and what is in memory can no longer be trusted.
 */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final long RELOAD_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int FAILURE_EXIT_CODE = 70;

  private final Path configFile;
  private final NodeTls tls;
  private final JarLibrary applications;
  private final DataFolder folder;
  private final Witness witness;
  private final DutyLoop supervisor = new DutyLoop("supervisor", this::supervise, Node::halt);
  private final AtomicReference<@Nullable Throwable> damage = new AtomicReference<>();
  private final CountDownLatch stopped = new CountDownLatch(1);

  private NodeConfig config;
  private Assembly assembly;
  private String lastComplaint = "";
  private boolean awaitsRepair;

  private Node(Path configFile) throws IOException {
    this.configFile = configFile;
    config = ConfigFile.read(configFile);
    tls = NodeTls.load(config);
    JarLibrary.check(config.applications());
    folder = DataFolder.open(config.data(), config.lineage(), config.name());
    try {
      config.listen().requireFree();
      applications =
          new JarLibrary(
              folder.path().resolve("applications"), config.applications(), BuiltIn.load());
      witness = Witness.open(config.witness(), config.lineage(), config.name());
      assembly = assemble();
    } catch (IOException | RuntimeException e) {
      folder.close();
      throw e;
    }
  }

  /** Makes this process a node, which serves once its peers have confirmed it. */
  public static Node start(Path configFile) throws IOException {
    Packing.load();
    var node = openOnceThereIsSpace(configFile);
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> node.failed(failure));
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
        if (!Storage.isDiskFull(e)) {
          throw e;
        }
        if (!told) {
          LOG.error("The disk is full. The node starts once there is space: {}", e.getMessage());
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(RELOAD_NANOS));
      }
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
      assembly.retire();
      assembly.close();
      folder.close();
      stopped.countDown();
    }
  }

  private Assembly assemble() throws IOException {
    try {
      return assembleAsItIs();
    } catch (RuntimeException e) {
      if (!Storage.isDamage(e)) {
        throw e;
      }
      setAside(e);
      return assembleAsItIs();
    }
  }

  private Assembly assembleAsItIs() throws IOException {
    var clock = new MajorityClock(InstantSource.system(), BootClock::nowNanos);
    return new Assembly(
        config,
        tls,
        applications,
        clock,
        Storage.open(config, folder, witness, FoundingPermit.beside(configFile), clock),
        this::failed);
  }

  private void setAside(Throwable cause) throws IOException {
    if (config.peers().isEmpty()) {
      throw new IOException(
          "the data is damaged, and there is no peer to repair it from; restore a backup", cause);
    }
    LOG.error("The data is damaged, and will be copied from a peer: {}", cause.getMessage());
    Storage.setAside(folder, witness);
  }

  private void failed(Throwable failure) {
    if (!Storage.isDamage(failure)) {
      halt(failure);
    }
    damage.compareAndSet(null, failure);
    supervisor.wake();
  }

  private void repairWhenSpared(Throwable found) {
    if (!awaitsRepair) {
      awaitsRepair = true;
      LOG.error(
          "A read has met damage. This node will copy the state afresh once all other members are"
              + " up and a majority can do without it: {}",
          found.getMessage());
      assembly.stepAside();
    } else if (assembly.canBeSpared()) {
      failed(found);
    }
  }

  private long supervise() {
    assembly.damage().ifPresent(this::repairWhenSpared);
    Throwable found = damage.get();
    if (found != null) {
      try {
        assembly.close();
        setAside(found);
        damage.set(null);
        awaitsRepair = false;
        assembly = assemble();
      } catch (IOException e) {
        halt(e);
      }
    }
    reload();
    return RELOAD_NANOS;
  }

  /** A file that is being rewritten may be unreadable for a moment, so the old settings stay. */
  private void reload() {
    try {
      if (tls.reload()) {
        LOG.info("Took up a new certificate");
      }
      NodeConfig read = ConfigFile.read(configFile);
      if (!read.members().equals(config.members())) {
        config = config.withAddresses(config.listen(), read.members());
        assembly.reconfigure(config);
        LOG.info("Took up the new list of members and addresses");
      }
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
