package io.tidemark.store.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.View;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The state at one version as a stream of frames, independent of the engine's files. One thread at
 * a time. {@link Restore} reads it back.
 *
 * <pre>
 * backup = frame(MAGIC, FORMAT, cluster, term, seqno, request floor, term history),
 *          frame(ROWS, row*)*, frame(END, rows, sized signed note, SHA-256)
 * </pre>
 *
 * Formats 1 and 2 have no note, and format 1 has no term history. Format 4 is laid out as 3, and
 * keeps out the releases before 0.5.0, which cannot read all of its rows. Raise it with each new
 * kind of row.
 */
public final class Backup implements AutoCloseable {
  static final Bytes MAGIC = Bytes.utf8("tidemark-backup");
  static final int FORMAT = 4;
  private static final int FORMER_FORMAT = 3;
  static final int UNSIGNED_FORMAT = 2;
  static final int ROWS = 1;
  static final int END = 2;

  /** A frame ends after the row that takes it past this size. */
  private static final int FRAME_BYTES = 512 << 10;

  /** On the way to where a resumed backup goes on, one call reads at most this many frames. */
  private static final int FRAMES_SKIPPED_AT_ONCE = 16;

  private final Rows rows;
  private final TxId version;
  private final byte[] header;
  private final @Nullable Function<String, Bytes> signer;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private final ByteWriter body = new ByteWriter(FRAME_BYTES);
  private @Nullable Bytes skippedThrough;
  private long count;
  private boolean begun;
  private boolean ended;

  private Backup(View view, byte[] header, @Nullable Function<String, Bytes> signer) {
    this.rows = new Rows(view, Bytes.EMPTY, /* withFrozen= */ true, Long.MAX_VALUE);
    this.version = view.position();
    this.header = header;
    this.signer = signer;
  }

  /**
   * A whole backup with no signature, for a store that has no certificate. The caller closes the
   * view afterwards.
   *
   * @param terms the log's term history through the view's version, which the store cannot read
   */
  public static Backup of(View view, String cluster, Bytes terms) {
    return new Backup(view, header(UNSIGNED_FORMAT, view, cluster, terms), null);
  }

  /**
   * A signed backup. The signer vouches for every row, so it reads them all, even if it gives only
   * the later ones.
   *
   * @param after the last key of a {@link PartialBackup} to finish, or nothing for a whole backup
   * @param signer turns a statement into a signed note
   */
  public static Backup signed(
      View view, String cluster, Bytes terms, Bytes after, Function<String, Bytes> signer) {
    return signed(view, cluster, terms, after, signer, true);
  }

  /** The same, or in the former format for a cluster that may yet go back to release 0.5.0. */
  public static Backup signed(
      View view,
      String cluster,
      Bytes terms,
      Bytes after,
      Function<String, Bytes> signer,
      boolean isUpgraded) {
    int format = isUpgraded ? FORMAT : FORMER_FORMAT;
    var backup = new Backup(view, header(format, view, cluster, terms), signer);
    backup.begun = !after.isEmpty();
    backup.skippedThrough = after.isEmpty() ? null : after;
    return backup;
  }

  /**
   * The next frame, under 2 MiB, or null at the end. It is empty while rows are being skipped. May
   * wait for the disk.
   */
  public @Nullable Bytes next() {
    if (!begun) {
      begun = true;
      return BackupFrames.frame(header, header.length);
    }
    if (skippedThrough != null) {
      for (int i = 0; i < FRAMES_SKIPPED_AT_ONCE && skippedThrough != null; i++) {
        if (!readRows()) {
          throw TidemarkException.badRequest("the backup cannot go on after a row that it lacks");
        }
      }
      return Bytes.EMPTY;
    }
    if (ended) {
      return null;
    }
    if (readRows()) {
      return BackupFrames.frame(body.array(), body.size());
    }
    ended = true;
    HashCode hash = hasher.hash();
    return end(count, signer == null ? null : signer.apply(statement(version, header, hash)), hash);
  }

  @Override
  public void close() {
    rows.close();
  }

  /** Reads and hashes a frame's rows, and says whether there were any. Skipping ends a frame. */
  private boolean readRows() {
    body.truncate(0);
    body.putByte(ROWS);
    while (body.size() < FRAME_BYTES && rows.appendNext(body)) {
      count++;
      if (skippedThrough != null && skippedThrough.equals(rows.key())) {
        skippedThrough = null;
        break;
      }
    }
    hasher.putBytes(body.array(), 1, body.size() - 1);
    return body.size() > 1;
  }

  private static byte[] header(int format, View view, String cluster, Bytes terms) {
    byte[] name = cluster.getBytes(UTF_8);
    ByteWriter header = new ByteWriter(256).put(MAGIC.array(), 0, MAGIC.length());
    header.putNumber(format).putSized(name, 0, name.length);
    header.putNumber(view.position().term()).putNumber(view.position().seqno());
    header.putNumber(view.requestFloorMillis());
    return header.putSized(terms.array(), 0, terms.length()).toArray();
  }

  /** The line that a node signs for a backup. */
  static String statement(TxId version, byte[] header, HashCode rows) {
    return "backup " + version + " " + Hashing.sha256().hashBytes(header) + " " + rows;
  }

  private static Bytes end(long count, @Nullable Bytes note, HashCode hash) {
    ByteWriter end = new ByteWriter(64).putByte(END).putNumber(count);
    if (note != null) {
      end.putSized(note.array(), 0, note.length());
    }
    byte[] bytes = hash.asBytes();
    end.put(bytes, 0, bytes.length);
    return BackupFrames.frame(end.array(), end.size());
  }
}
