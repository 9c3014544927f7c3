package io.tidemark.store.engine.rocks.undo;

import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Revision;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Walks the records of an undo block. A record lists one key's consecutive states; each held from
 * its own sequence number until the next one's. So at most one record anywhere covers a version.
 *
 * <pre>
 * record = bytes shared with the previous key, sized rest of the key, first seqno, sized state*
 * state  = seqnos since the previous state, term, (DELETED | STORED_LATER | VALUE + length, bytes)
 * </pre>
 */
public final class UndoBlock {
  static final int DELETED = 0;

  /** The last state, whose value is in a later record or is still current. */
  static final int STORED_LATER = 1;

  static final int VALUE = 2;

  private final ByteReader in = new ByteReader();
  private final ByteReader states = new ByteReader();
  private final ByteWriter key = new ByteWriter(256);
  private long firstSeqno;
  private int statesOffset;
  private int statesLength;

  public UndoBlock open(byte[] block) {
    in.reset(block, 0, block.length);
    return this;
  }

  public boolean next() {
    if (in.remaining() == 0) {
      return false;
    }
    key.truncate(in.getInt(key.size()));
    int rest = in.getLength();
    key.put(in.array(), in.skip(rest), rest);
    firstSeqno = in.getNumber();
    statesLength = in.getLength();
    statesOffset = in.skip(statesLength);
    return true;
  }

  /** Moves to this key's next record. */
  public boolean nextOf(byte[] wanted) {
    while (next()) {
      int order = compareKey(wanted);
      if (order >= 0) {
        return order == 0;
      }
    }
    return false;
  }

  public byte[] keyArray() {
    return key.array();
  }

  public int keyLength() {
    return key.size();
  }

  public byte[] copyKey() {
    return key.toArray();
  }

  public int compareKey(byte[] other) {

    return Arrays.compareUnsigned(key.array(), 0, key.size(), other, 0, other.length);
  }

  public long firstSeqno() {
    return firstSeqno;
  }

  void copyRecord(ByteWriter out) {
    out.putNumber(firstSeqno).putSized(in.array(), statesOffset, statesLength);
  }

  /** The key's value at a version, if it had one and this record holds it. */
  public @Nullable Versioned valueAt(long versionSeqno) {
    states.reset(in.array(), statesOffset, statesLength);
    long seqno = firstSeqno + states.getNumber();
    while (seqno <= versionSeqno) {
      long term = states.getNumber();
      int length = (int) states.getNumber() - VALUE;
      int offset = states.skip(Math.max(length, 0));
      if (states.remaining() == 0) {
        return null;
      }
      long nextSeqno = seqno + states.getNumber();
      if (nextSeqno > versionSeqno && length >= 0) {
        return new Versioned(term, seqno, Arrays.copyOfRange(in.array(), offset, offset + length));
      }
      seqno = nextSeqno;
    }
    return null;
  }

  /**
   * Gives the puts and deletes that this record holds, oldest first.
   *
   * @param whole makes a value of whatever may stand in for it, or null to leave it out
   */
  public void forEachRevision(
      Function<Versioned, @Nullable Versioned> whole, Consumer<Revision> action) {
    states.reset(in.array(), statesOffset, statesLength);
    long seqno = firstSeqno;
    while (states.remaining() > 0) {
      seqno += states.getNumber();
      long term = states.getNumber();
      int code = (int) states.getNumber();
      if (code == DELETED) {
        action.accept(new Revision(new TxId(term, seqno), null));
      } else if (code != STORED_LATER) {
        Versioned value = whole.apply(new Versioned(term, seqno, states.getBytes(code - VALUE)));
        if (value != null) {
          action.accept(new Revision(value.version(), value.bytes()));
        }
      }
    }
  }
}
