package io.tidemark.store.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.View;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The state at one version as a stream of frames, independent of the engine's files. One thread at
 * a time. {@link Restore} reads it back.
 *
 * <pre>
 * backup = frame(MAGIC, FORMAT, cluster, term, seqno, request floor, term history),
 *          frame(ROWS, row*)*, frame(END, rows, SHA-256)
 * frame  = 4-byte length, 4-byte CRC-32C, body
 * </pre>
 *
 * Format 1 has no term history.
 */
public final class Backup implements AutoCloseable {
  static final Bytes MAGIC = Bytes.utf8("tidemark-backup");
  static final int FORMAT = 2;
  static final int ROWS = 1;
  static final int END = 2;

  /** A frame ends after the row that takes it past this size. */
  private static final int FRAME_BYTES = 512 << 10;

  private final Rows rows;
  private final boolean whole;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private final ByteWriter body = new ByteWriter(FRAME_BYTES);
  private @Nullable Bytes header;
  private long count;
  private boolean ended;

  private Backup(View view, Bytes after, @Nullable Bytes header) {
    this.rows = new Rows(view, after, /* withFrozen= */ true, Long.MAX_VALUE);
    this.header = header;
    this.whole = header != null;
  }

  /**
   * A whole backup. The caller closes the view afterwards.
   *
   * @param terms the log's term history through the view's version, which the store cannot read
   */
  public static Backup of(View view, String cluster, Bytes terms) {
    byte[] name = cluster.getBytes(UTF_8);
    ByteWriter header = new ByteWriter(256).put(MAGIC.array(), 0, MAGIC.length());
    header.putNumber(FORMAT).putSized(name, 0, name.length);
    header.putNumber(view.position().term()).putNumber(view.position().seqno());
    header.putNumber(view.requestFloorMillis());
    header.putSized(terms.array(), 0, terms.length());
    return new Backup(view, Bytes.EMPTY, frame(header));
  }

  /** Only the frames of the rows after a stored key, which finish a {@link PartialBackup}. */
  public static Backup rest(View view, Bytes after) {
    return new Backup(view, after, null);
  }

  /** The next frame, under 2 MiB, or null at the end. May wait for the disk. */
  public @Nullable Bytes next() {
    Bytes first = header;
    if (first != null || ended) {
      header = null;
      return first;
    }
    body.truncate(0);
    body.putByte(ROWS);
    while (body.size() < FRAME_BYTES && rows.appendNext(body)) {
      count++;
    }
    if (body.size() > 1) {
      hasher.putBytes(body.array(), 1, body.size() - 1);
      return frame(body);
    }
    ended = true;
    return whole ? end(count, hasher.hash()) : null;
  }

  @Override
  public void close() {
    rows.close();
  }

  static Bytes end(long count, HashCode hash) {
    byte[] bytes = hash.asBytes();
    return frame(new ByteWriter(64).putByte(END).putNumber(count).put(bytes, 0, bytes.length));
  }

  static int checksum(byte[] body, int length) {
    return Hashing.crc32c().hashBytes(body, 0, length).asInt();
  }

  private static Bytes frame(ByteWriter body) {
    return Bytes.wrap(
        ByteBuffer.allocate(2 * Integer.BYTES + body.size())
            .putInt(body.size())
            .putInt(checksum(body.array(), body.size()))
            .put(body.array(), 0, body.size())
            .array());
  }
}
