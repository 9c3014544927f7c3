package io.tidemark.store.engine.rocks.undo;

import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.buffer.BufferedRow;
import io.tidemark.store.engine.rocks.buffer.Layer;
import io.tidemark.store.engine.rocks.buffer.TableWrites;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the states that one drain replaced. Each key's <em>history</em> is its records as an
 * {@link UndoBlock} has them, but without the key. It lies in the key's row in the write buffer, so
 * the flush's one sort puts both in order. Together the histories are the drain's young run.
 */
public final class RowHistory implements Layer.HistoryWriter {
  /** A record's first sequence number and the length of its states take no more. */
  private static final int LONGEST_HEAD = 15;

  private final ByteWriter states = new ByteWriter(1024);
  private @Nullable TableWrites lastTable;
  private long spaceBit;
  private long changedSpaces;
  private long deletedSpaces;
  private long bytes;

  /**
   * A block with the one record of a row that can hold its key's state at a sequence number: the
   * last that begins by then, or else the first. It is empty if the row replaced nothing.
   */
  public static byte[] blockAt(BufferedRow row, long seqno) {
    int start = 0;
    int end = 0;
    while (end < row.historyLength()) {
      ByteReader head = new ByteReader(row.copyHistory(end, LONGEST_HEAD));
      if (head.getNumber() > seqno && end > 0) {
        break;
      }
      start = end;
      end += (int) head.getNumber() + head.position();
    }
    if (end == 0) {
      return new byte[0];
    }
    return new ByteWriter(LONGEST_HEAD + row.keyLength() + end - start)
        .putNumber(0)
        .putSized(row.array(), 0, row.keyLength())
        .put(row.copyHistory(start, end - start), 0, end - start)
        .toArray();
  }

  /** Appends a key's history. An insert replaces nothing, and has none. */
  @Override
  public void append(TableWrites table, int key, ByteWriter out) {
    if (table != lastTable) {
      lastTable = table;
      spaceBit = UndoRun.spaceBit(table.prefix());
    }
    int start = out.size();
    int state = table.firstState(key);
    while (table.next(state) != TableWrites.NO_STATE) {
      // A delete with no state before it found nothing to delete, or ended the record before.
      state = table.isDelete(state) ? table.next(state) : appendRecord(table, state, out);
    }
    if (out.size() > start) {
      changedSpaces |= spaceBit;
      bytes += (long) table.keyLength(key) + out.size() - start;
    }
  }

  /** The young run that all the histories make up. */
  public UndoRun finish(TxId last, long millis) {
    return new UndoRun(last, 0, millis, bytes, List.of(changedSpaces), deletedSpaces, true);
  }

  long deletedSpaces() {
    return deletedSpaces;
  }

  /** Takes states until they fill a block, and returns the last, with which the next one begins. */
  private int appendRecord(TableWrites table, int first, ByteWriter out) {
    states.truncate(0);
    long seqno = table.seqno(first);
    out.putNumber(seqno);
    for (int state = first; ; state = table.next(state)) {
      boolean isLast =
          table.next(state) == TableWrites.NO_STATE || states.size() >= UndoRunWriter.BLOCK_BYTES;
      states.putNumber(table.seqno(state) - seqno).putNumber(table.term(state));
      seqno = table.seqno(state);
      if (table.isDelete(state)) {
        states.putByte(UndoBlock.DELETED);
        deletedSpaces |= spaceBit;
      } else if (isLast) {
        states.putByte(UndoBlock.STORED_LATER);
      } else {
        table.appendValue(state, states.putNumber(UndoBlock.VALUE + table.valueLength(state)));
      }
      if (isLast) {
        out.putSized(states.array(), 0, states.size());
        return state;
      }
    }
  }
}
