package io.tidemark.sim;

import com.google.common.collect.Comparators;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TrimmedException;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.archive.Archive;
import io.tidemark.server.archive.ArchiveKey;
import io.tidemark.server.archive.Archiver;
import io.tidemark.server.archive.AtOnce;
import io.tidemark.server.archive.ObjectStore;
import io.tidemark.server.archive.StateCopier;
import io.tidemark.server.transfer.UnarchivedLog;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Runs the real archiver on every simulated node, against a store that fails and flips bits. */
final class Archiving implements ObjectStore {
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final Archive archive = new Archive(this, ArchiveKey.generate(), "c", 0);
  private final Map<Node, Worker> workers = new HashMap<>();
  private final Cluster cluster;
  private final World world;
  private final Path scratch;
  private double faults = 0.05;
  private int startsAfterLoss;

  Archiving(Cluster cluster, Path scratch) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.scratch = scratch;
    adoptNewNodes();
  }

  Archive archive() {
    return archive;
  }

  /**
   * One lost disk takes an unarchived entry from one log, and its checkpoint may from the others.
   */
  boolean mayHaveHole() {
    return startsAfterLoss > 1;
  }

  void heal() {
    faults = 0;
  }

  /** Whether some node knows that a restore can reach this ID. */
  boolean reaches(TxId id) {
    return workers.values().stream()
        .map(worker -> worker.archiver.progress())
        .anyMatch(found -> found.restorable() && found.through().seqno() >= id.seqno());
  }

  /** Sooner than a new node first trims its log. */
  private void adoptNewNodes() {
    cluster.nodes().forEach(node -> workers.computeIfAbsent(node, Worker::new));
    world.after(10 * World.MS, this::adoptNewNodes);
  }

  private final class Worker implements Archiver.Host {
    private final Node node;
    private final Archiver archiver;
    private final StateCopier copier;

    Worker(Node node) {
      this.node = node;
      startsAfterLoss += node.machine().forgetful() ? 1 : 0;
      LogReader log = node.storage().reader();
      archiver =
          new Archiver(archive, log, this, log.base(), Duration.ofMillis(200), Runnable::run);
      MemoryEngine engine = node.machine().folder().engine();
      copier =
          new StateCopier(
              archive,
              node.machine().name(),
              engine,
              scratch,
              null,
              archiver::progress,
              () -> Instant.ofEpochMilli(world.now() / World.MS),
              () -> Instant.EPOCH,
              new AtOnce(Runnable::run, 3),
              this::damaged);
      node.storage().keepLogAfter(() -> archiver.progress().through().seqno(), UnarchivedLog.NONE);
      node.later(0, this::step);
    }

    private void step() {
      try {
        if (replicaStatus().serving()) {
          archiver.step();
          copier.step();
        }
      } catch (Archiver.AheadException e) {
        throw new IllegalStateException(node + " finds the archive ahead", e);
      } catch (IOException | TrimmedException | DamagedLogException | IllegalArgumentException e) {
        world.trace(node, e);
      }
      node.later(world.millis(20, 200), this::step);
    }

    @Override
    public ReplicaStatus replicaStatus() {
      return node.replicaStatus();
    }

    @Override
    public String name() {
      return node.machine().name();
    }

    @Override
    public int turn() {
      return node.machine().index() % 2;
    }

    @Override
    public long nowNanos() {
      return node.machine().clock();
    }

    @Override
    public Bytes sign(LogPosition committed) {
      return Bytes.EMPTY; // Simulated nodes have no keys.
    }

    @Override
    public void damaged(IOException damage) {
      world.trace(node, damage);
    }

    @Override
    public long givenUpThrough() {
      return 0;
    }
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    maybeFail();
    objects.put(name, content.clone());
    objects.get(name)[0] ^= (byte) (world.chance(faults) ? 1 : 0);
    maybeFail();
  }

  @Override
  public byte[] get(String name) throws IOException {
    maybeFail();
    return Optional.ofNullable(objects.get(name)).orElseThrow(() -> new NoSuchFileException(name));
  }

  @Override
  public List<String> list(String folder, String after, int limit) throws IOException {
    maybeFail();
    return objects
        .subMap(Comparators.max(folder, after), false, folder + "~~", false)
        .keySet()
        .stream()
        .limit(limit)
        .toList();
  }

  @Override
  public void delete(String name) {
    objects.remove(name);
  }

  private void maybeFail() throws IOException {
    if (world.chance(faults)) {
      throw new IOException("the archive is down");
    }
  }
}
