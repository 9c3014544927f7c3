package io.tidemark.store.engine.rocks.upkeep;

import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import io.tidemark.store.engine.rocks.flush.Flusher;
import io.tidemark.store.engine.rocks.values.ValueFile;
import io.tidemark.store.engine.rocks.values.ValueFiles;
import io.tidemark.store.engine.rocks.values.ValueMove;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives back the space of dead values in the engine's own files, on a thread of its own. It lets
 * the deadest files wane, and empties those that the history has let go.
 */
public final class ValueCollector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ValueCollector.class);

  /**
   * A disk that is told of freed blocks may keep the log's syncs waiting, so rounds are limited.
   */
  private static final long DELETED_BYTES_IN_A_ROUND = 256 << 20;

  /** With less free, files are deleted at once. */
  private static final long AMPLE_BYTES = 2L << 30;

  private static final long CRAMPED_BYTES = 256 << 20;

  /** For the tables and the list that a move writes. */
  private static final long MARGIN_BYTES = 8 << 20;

  private final ExecutorService thread = EngineThreads.yielding("upkeep-values-");
  private final ValueFiles files;
  private final Flusher flusher;
  private final Rush rush;
  private final LongSupplier freeBytes;
  private final LongSupplier sparedBytes;
  private Future<?> round = CompletableFuture.completedFuture(true);
  private volatile boolean closed;

  /**
   * Starts idle.
   *
   * @param sparedBytes so many dead bytes count as history while the disk has room. Few values then
   *     outlive their file's waning, even in a table that is small beside its history
   */
  public ValueCollector(
      ValueFiles files,
      Flusher flusher,
      Upkeep upkeep,
      LongSupplier freeBytes,
      LongSupplier sparedBytes) {
    this.files = files;
    this.flusher = flusher;
    this.rush = upkeep.rush();
    this.freeBytes = freeBytes;
    this.sparedBytes = sparedBytes;
  }

  /** Drain thread: begins a round, unless one is running. */
  public void advance() {
    if (round.isDone()) {
      round = thread.submit(this::runRound);
    }
  }

  /** Does all that is due, and waits for it. */
  public void finish() {
    EngineThreads.await(
        thread.submit(
            () -> {
              boolean hasMoved = true;
              while (hasMoved) {
                hasMoved = step(Long.MAX_VALUE);
              }
            }));
  }

  @Override
  public void close() {
    closed = true;
    thread.close();
  }

  private void runRound() {
    try {
      boolean _ =
          step(freeBytes.getAsLong() > AMPLE_BYTES ? DELETED_BYTES_IN_A_ROUND : Long.MAX_VALUE);
    } catch (EngineException e) {
      // The database has noted any damage, and the next flush meets any failure of the disk.
      if (DataFiles.isBadlyStored(e)) {
        LOG.error("Large values will be moved again, as {}", e.getMessage());
      } else {
        LOG.debug("A move of large values was given up: {}", e.getMessage());
      }
    } catch (RuntimeException e) {
      LOG.error("A move of large values failed, and will be tried again", e);
    }
  }

  /** Makes one move, and says whether there was any to make. */
  private boolean step(long mostDeletedBytes) {
    chooseWaning();
    try {
      return move();
    } finally {
      files.deleteUnused(mostDeletedBytes);
    }
  }

  private void chooseWaning() {
    List<ValueFile> open =
        files.list().files().values().stream()
            .filter(file -> files.acceptsHistory(file.number()))
            .toList();
    long bytes = open.stream().mapToLong(ValueFile::keysAt).sum();
    long dead = open.stream().mapToLong(ValueFile::deadBytes).sum();
    if (Tolerance.areTooMany(open.size(), bytes)) {
      open.stream()
          .filter(file -> file.keysAt() < Tolerance.SMALL_FILE_BYTES)
          .forEach(files::letWane);
      return;
    }
    long free = freeBytes.getAsLong();
    boolean hasRoom = Tolerance.hasRoom(free, files.list().bytes());
    Tolerance most =
        free < CRAMPED_BYTES ? Tolerance.CRAMPED : Tolerance.of(hasRoom && rush.isOn());
    long live = bytes - dead;
    dead -= hasRoom ? sparedBytes.getAsLong() : 0;
    if (dead > Math.max(most.deadBytes(), (live + dead) * most.beginShare())) {
      for (ValueFile file : open.stream().sorted(ValueFile.DEADEST_FIRST).toList()) {
        if (dead > Math.max(most.deadBytes(), (live + dead) * most.endShare())) {
          files.letWane(file);
          dead -= file.deadBytes();
        }
      }
    }
  }

  private boolean move() {
    long forgottenThrough = flusher.forgottenThrough();
    List<ValueFile> ready =
        files.list().files().values().stream()
            .filter(file -> !files.acceptsHistory(file.number()) && !files.hasOldReaders(file))
            .filter(file -> file.neededThrough() <= forgottenThrough)
            .sorted(ValueFile.DEADEST_FIRST)
            .toList();
    long room = freeBytes.getAsLong() - flusher.unflushedBytes() - MARGIN_BYTES;
    try (var move = new ValueMove(files)) {
      for (ValueFile file : ready) {
        if (!closed && !move.isFull() && file.moveBytes() <= Math.max(0, room)) {
          move.empty(file);
          room -= file.moveBytes();
        }
      }
      if (closed || move.isEmpty()) {
        return false;
      }
      move.finish();
      flusher.commit(move);
      return true;
    }
  }
}
