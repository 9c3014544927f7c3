package io.tidemark.store.history;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.tidemark.api.Bytes;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Family;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.StateSection;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.split.SplitKeys;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;

/**
 * Every row of a view, encoded and in {@link StateOrder}. It cuts the state into pieces by key,
 * which the {@link Scanners} read ahead of the caller. One thread at a time may use it.
 */
final class Rows implements AutoCloseable {
  private static final int PIECE_BYTES = 3 << 19;

  /** A piece that was underestimated ends after the row that passes this size. */
  private static final int MOST_PIECE_BYTES = 4_000_000;

  /** The engine's estimates go by blocks of a few kilobytes. */
  private static final long LEAST_STORED_BYTES = 16 << 10;

  /** Rows take about four times as much as their compressed files. */
  private static final long FIRST_STORED_BYTES = PIECE_BYTES / 4;

  private final View view;
  private final Deque<StateSection> uncut;
  private final Deque<Piece> ahead = new ArrayDeque<>();

  /** How much of the engine's files makes a piece, as learned from the last one. */
  private final Map<Family, Long> storedBytesInPiece = new EnumMap<>(Family.class);

  private long wantedBytes;
  private EncodedRows current = new EncodedRows();
  private int next;
  private volatile boolean closed;

  /**
   * Starts after a stored key, or at the first row if that is empty.
   *
   * @param withFrozen whether to give the request IDs of release 0.1.0 too
   * @param wantedBytes it reads little more than this ahead
   */
  Rows(View view, Bytes after, boolean withFrozen, long wantedBytes) {
    this(view, after, withFrozen, Omissions.NONE, wantedBytes);
  }

  /** The same, without some of the record. */
  Rows(View view, Bytes after, boolean withFrozen, Omissions omitted, long wantedBytes) {
    this.view = view;
    this.wantedBytes = wantedBytes;
    storedBytesInPiece.put(Family.LARGE, LEAST_STORED_BYTES); // Its table files hold only keys.
    uncut = StateOrder.sectionsAfter(view, after, omitted);
    uncut.removeIf(section -> !withFrozen && section.family() == Family.REQUESTS);
  }

  /** Appends the next row, if any. */
  boolean appendNext(ByteWriter out) {
    while (next == current.count()) {
      readAhead();
      if (ahead.isEmpty()) {
        return false;
      }
      takeFirstPiece();
    }
    current.copyTo(out, next++);
    return true;
  }

  /** The stored key of the row just appended. */
  Bytes key() {
    return current.key(next - 1);
  }

  /** Once it returns, no thread reads the view. */
  @Override
  public void close() {
    closed = true;
    while (!ahead.isEmpty()) {
      try {
        var _ = ahead.remove().await();
      } catch (RuntimeException _) {
        // Nobody wants those rows.
      }
    }
  }

  /** The first piece needs no place, so a scan goes on however many others there are. */
  private void readAhead() {
    if (ahead.isEmpty() && !uncut.isEmpty()) {
      ahead.add(cut());
    }
    while (!uncut.isEmpty()
        && (long) ahead.size() * PIECE_BYTES < wantedBytes
        && Scanners.hasPlace()) {
      ahead.add(cut());
      ahead.getLast().offer();
    }
  }

  private Piece cut() {
    StateSection rest = uncut.getFirst();
    long storedBytes = storedBytesInPiece.getOrDefault(rest.family(), FIRST_STORED_BYTES);
    byte[] key = SplitKeys.find(rest, storedBytes, view::storedBytes);
    uncut.removeFirst();
    if (!rest.startingAt(key).range().isEmpty()) {
      uncut.addFirst(rest.startingAt(key));
    }
    return new Piece(rest.endingBefore(key));
  }

  /** A piece that fails stays first, so that no later call can skip its rows. */
  private void takeFirstPiece() {
    current = ahead.getFirst().await();
    next = 0;
    wantedBytes -= current.sizeBytes();
    StateSection read = ahead.removeFirst().section;
    if (current.sizeBytes() >= MOST_PIECE_BYTES) {
      byte[] unread = current.key(current.count() - 1).successor().array();
      ahead.addFirst(new Piece(read.startingAt(unread)));
      read = read.endingBefore(unread);
    }
    long fitting = view.storedBytes(read) * PIECE_BYTES / Math.max(1, current.sizeBytes());
    storedBytesInPiece.put(
        read.family(), Math.clamp(fitting, LEAST_STORED_BYTES, (long) MOST_PIECE_BYTES));
    readAhead();
  }

  private final class Piece {
    private final StateSection section;
    private final FutureTask<EncodedRows> rows = new FutureTask<>(this::read);
    private boolean hasPlace;

    Piece(StateSection section) {
      this.section = section;
    }

    void offer() {
      hasPlace = Scanners.offer(rows);
    }

    /** Reads the piece on this thread, unless a scanner has begun to. */
    EncodedRows await() {
      try {
        rows.run();
        return Futures.getUnchecked(rows);
      } catch (UncheckedExecutionException e) {
        Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
        throw e;
      } finally {
        if (hasPlace) {
          hasPlace = false;
          Scanners.freePlace(rows);
        }
      }
    }

    private EncodedRows read() {
      var read = new EncodedRows();
      try (Cursor cursor = view.scanOnce(section)) {
        while (!closed && read.sizeBytes() < MOST_PIECE_BYTES && cursor.next()) {
          read.add(cursor.key(), cursor.value());
        }
      }
      return read;
    }
  }
}
