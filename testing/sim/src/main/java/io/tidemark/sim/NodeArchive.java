package io.tidemark.sim;

import io.tidemark.api.Bytes;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TrimmedException;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.archive.Archive;
import io.tidemark.server.archive.ArchiveCycle;
import io.tidemark.server.archive.ArchivedState;
import io.tidemark.server.archive.Archiver;
import io.tidemark.server.archive.AtOnce;
import io.tidemark.server.archive.SharedPlace;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;

/**
 * A node's threads that wait for the archive: the real {@link ArchiveCycle}, and the repair of a
 * state that no peer has. They make no copies of the state, so a repair replays the log.
 */
final class NodeArchive implements Archiver.Host {
  static final AtOnce IN_TURN = new AtOnce(Runnable::run, 3);

  /** Where a copy of the state would be fetched to. Nothing is ever written there. */
  static final Path NO_SCRATCH =
      Path.of(System.getProperty("java.io.tmpdir"), "tidemark-sim-no-copy");

  private static final ArchiveConfig SETTINGS =
      new ArchiveConfig(URI.create("s3://sim"), Path.of("key"), Duration.ofMillis(200), null);

  private final Cluster cluster;
  private final World world;
  private final Node node;
  private final Archive archive;
  private final ArchiveCycle cycle;

  NodeArchive(Cluster cluster, Node node, Archive archive) {
    this.cluster = cluster;
    this.node = node;
    this.archive = archive;
    world = cluster.world();
    Storage storage = node.storage();
    cycle =
        new ArchiveCycle(
            archive,
            SETTINGS,
            node.machine().folder().disk(),
            storage.reader(),
            this,
            Runnable::run);
    storage.keepLogAfter(cycle::logNeededAfter, cycle.unarchivedLog());
    pause();
  }

  ArchiveCycle cycle() {
    return cycle;
  }

  SharedPlace placeAmong(SharedPlace.Voters voters) {
    return new SharedPlace(archive, name(), voters);
  }

  private void pause() {
    node.machine().setArchive(cycle.evidence());
    node.later(world.millis(50, 600), this::step);
  }

  private void step() {
    Storage storage = node.storage();
    try {
      var _ = cycle.step(() -> Revocations.rowsAt(replicaStatus().committed(), storage.store()));
    } catch (IOException | TrimmedException | DamagedLogException e) {
      world.trace(node, "fails to archive: " + e.getMessage());
    }
    pause();
    if (cluster.nodes().stream().noneMatch(other -> other.storage().hasState())) {
      repair(storage);
    }
  }

  private void repair(Storage storage) {
    LogReader log = storage.reader();
    var engine = new MemoryEngine();
    try {
      LogPosition position =
          new ArchivedState(archive, log, log.positionAt(storage.log().durable().seqno()))
              .into(engine, NO_SCRATCH, IN_TURN, _ -> {});
      engine.flush();
      world.tally().count("state rebuilt from the archive");
      storage.takeInPlaceOfLostState(engine.durableBatches(), position);
    } catch (IOException e) {
      world.trace(node, "cannot be repaired: " + e.getMessage());
    }
  }

  @Override
  public String name() {
    return node.machine().name();
  }

  @Override
  public ReplicaStatus replicaStatus() {
    return node.replicaStatus();
  }

  @Override
  public int turn() {
    return cluster.nodes().indexOf(node);
  }

  @Override
  public long nowNanos() {
    return node.machine().clock();
  }

  @Override
  public Bytes sign(LogPosition committed) {
    return Bytes.EMPTY;
  }

  @Override
  public void damaged(IOException damage) {
    world.trace(node, "finds damage in the archive: " + damage.getMessage());
  }

  @Override
  public long givenUpThrough() {
    return 0;
  }
}
