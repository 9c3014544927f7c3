package io.tidemark.store.engine.rocks.upkeep;

import static io.tidemark.store.engine.rocks.upkeep.Tolerance.CRAMPED_BYTES;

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

  /** For the tables and the list that a move writes. */
  private static final long MARGIN_BYTES = 8 << 20;

  private final ExecutorService thread = EngineThreads.yielding("upkeep-values-");
  private final ValueFiles files;
  private final Flusher flusher;
  private final Rush rush;
  private final LongSupplier freeBytes;
  private final LongSupplier reserveBytes;
  private final LongSupplier sparedBytes;
  private Future<?> round = CompletableFuture.completedFuture(true);
  private volatile boolean closed;

  /**
   * Starts idle.
   *
   * @param reserveBytes writes stop while less is free
   * @param sparedBytes so many dead bytes count as history while the disk has room. Few values then
   *     outlive their file's waning, even in a table that is small beside its history
   */
  public ValueCollector(
      ValueFiles files,
      Flusher flusher,
      Upkeep upkeep,
      LongSupplier freeBytes,
      LongSupplier reserveBytes,
      LongSupplier sparedBytes) {
    this.reserveBytes = reserveBytes;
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
    letSmallFilesWane();
    letDeadestFilesWane();
    if (freeBytes.getAsLong() < reserveBytes.getAsLong()) {
      letEnoughWaneToResume();
    }
    try {
      return move();
    } finally {
      files.deleteUnused(mostDeletedBytes);
    }
  }

  private List<ValueFile> notWaning() {
    return files.list().files().values().stream()
        .filter(file -> files.acceptsHistory(file.number()))
        .toList();
  }

  private void letSmallFilesWane() {
    List<ValueFile> open = notWaning();
    if (Tolerance.areTooMany(open.size(), open.stream().mapToLong(ValueFile::bytes).sum())) {
      open.stream()
          .filter(file -> file.bytes() < Tolerance.SMALL_FILE_BYTES)
          .forEach(files::letWane);
    }
  }

  private void letDeadestFilesWane() {
    List<ValueFile> open = notWaning();
    long bytes = open.stream().mapToLong(ValueFile::bytes).sum();
    long dead = open.stream().mapToLong(ValueFile::deadBytes).sum();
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

  /** Once writes have stopped no more values die, so no share is too small to be worth a move. */
  private void letEnoughWaneToResume() {
    List<ValueFile> open = notWaning();
    long coming = files.list().deadBytes() - open.stream().mapToLong(ValueFile::deadBytes).sum();
    for (ValueFile file : open.stream().sorted(ValueFile.DEADEST_FIRST).toList()) {
      if (coming < CRAMPED_BYTES && file.deadBytes() > 0) {
        files.letWane(file);
        coming += file.deadBytes();
      }
    }
  }

  private boolean move() {
    long forgottenThrough = flusher.forgottenThrough();
    List<ValueFile> ready =
        files.list().files().values().stream()
            .filter(file -> !files.acceptsHistory(file.number()))
            .filter(file -> file.neededThrough() <= forgottenThrough)
            .sorted(ValueFile.DEADEST_FIRST)
            .toList();
    long room = freeBytes.getAsLong() - flusher.unflushedBytes() - MARGIN_BYTES;
    try (var move = new ValueMove(files)) {
      for (ValueFile file : ready) {
        if (!closed && !move.isFull() && mayMove(file, room)) {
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

  /**
   * A file that an old reader holds stays beside its copy, so it waits while it is mostly alive. It
   * must not wait longer: readers that overlap would hold it for ever.
   */
  private boolean mayMove(ValueFile file, long roomBytes) {
    long leftBytes = roomBytes - file.moveBytes();
    return file.moveBytes() == 0
        || (files.hasOldReaders(file)
            ? file.deadShare() >= 0.5 && leftBytes >= CRAMPED_BYTES
            : leftBytes >= 0);
  }
}
