package io.tidemark.store.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.engine.rocks.RocksEngine;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link Backup}. One that is damaged, cut short or of an unknown format is a {@link
 * FormatException}, which may come only at its end.
 */
public final class Restore {
  private static final int HASH_BYTES = 32;

  /** Decides whether a backup is genuine, and throws if not. One of its methods is called, once. */
  public interface Judge {
    /** Is called after the header of a format that has no signature. */
    default void unsigned(Restore backup) throws IOException {}

    /** Is called at the end, with what the note must state if nothing was changed. */
    default void signed(Restore backup, Bytes note, String statement) throws IOException {}
  }

  private final DataInputStream in;
  private final Judge judge;
  private final byte[] headerBytes;
  private final boolean isSigned;
  private final String cluster;
  private final TxId version;
  private final long requestFloorMillis;
  private final @Nullable Bytes terms;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private long count;
  private String hash = "";

  /** Looks only for damage, and takes any signature or none. */
  public Restore(InputStream stream) throws IOException {
    this(stream, new Judge() {});
  }

  /** Reads the header. The caller closes the stream. */
  public Restore(InputStream stream, Judge judge) throws IOException {
    this.judge = judge;
    in = new DataInputStream(stream);
    headerBytes = BackupFrames.read(in);
    var header = new ByteReader(headerBytes);
    if (!Bytes.wrap(header.getBytes(Backup.MAGIC.length())).equals(Backup.MAGIC)) {
      throw new FormatException("this is not a backup");
    }
    long format = header.getNumber();
    if (format < 1 || format > Backup.FORMAT) {
      throw new FormatException(
          "the backup has format %d, and this release reads formats up to %d"
              .formatted(format, Backup.FORMAT));
    }
    cluster = new String(header.getBytes(header.getLength()), UTF_8);
    version = new TxId(header.getNumber(), header.getNumber());
    requestFloorMillis = header.getNumber();
    terms = format == 1 ? null : Bytes.wrap(header.getBytes(header.getLength()));
    isSigned = format > Backup.UNSIGNED_FORMAT;
    if (!isSigned) {
      judge.unsigned(this);
    }
  }

  boolean isSigned() {
    return isSigned;
  }

  /** The cluster that was backed up. */
  public String cluster() {
    return cluster;
  }

  /** The version that was backed up. */
  public TxId version() {
    return version;
  }

  /** The term history as {@link Backup#of} was given it. Backups of format 1 have none. */
  public Optional<Bytes> terms() {
    return Optional.ofNullable(terms);
  }

  /** Reads the rest, only to check it. */
  public StateDigest verify() throws IOException {
    for (ByteReader frame = nextFrame(); frame != null; frame = nextFrame()) {
      do {
        EncodedRows.skip(frame);
        count++;
      } while (frame.remaining() > 0);
    }
    return new StateDigest(version, count, hash);
  }

  /**
   * Loads the rest into an empty engine, which is then at {@code position} and has no history.
   * After a failure, discard the engine's folder.
   *
   * @param position the backup's {@link #version}, and rows keep theirs; or else another, which
   *     every row takes
   */
  public void into(RocksEngine engine, TxId position) throws IOException {
    try (var frames = new StepAhead<List<Row>>(this::nextRows)) {
      for (List<Row> rows = frames.next(); rows != null; rows = frames.next()) {
        engine.load(
            position.equals(version)
                ? rows
                : rows.stream().map(row -> new Row(row.key(), row.value(), position)).toList());
      }
    }
    engine.raiseRequestFloor(requestFloorMillis);
    engine.finishLoad(position);
  }

  /** The next frame's rows, which have stored keys; or null, once the end has been checked. */
  @Nullable List<Row> nextRows() throws IOException {
    ByteReader frame = nextFrame();
    if (frame == null) {
      return null;
    }
    List<Row> rows = new ArrayList<>();
    do {
      rows.add(EncodedRows.read(frame));
    } while (frame.remaining() > 0);
    count += rows.size();
    return rows;
  }

  /** The same rows, still encoded. The caller must count them. */
  private @Nullable ByteReader nextFrame() throws IOException {
    var frame = new ByteReader(BackupFrames.read(in));
    if (frame.getByte() != Backup.ROWS) {
      checkEnd(frame);
      return null;
    }
    hasher.putBytes(frame.array(), frame.position(), frame.remaining());
    return frame;
  }

  /** An unsigned backup that was resumed after the upgrade ends with a note, which is ignored. */
  private void checkEnd(ByteReader end) throws IOException {
    HashCode expected = hasher.hash();
    long rows = end.getNumber();
    Bytes note =
        end.remaining() > HASH_BYTES ? Bytes.wrap(end.getBytes(end.getLength())) : Bytes.EMPTY;
    if (rows != count
        || !Arrays.equals(end.getBytes(end.remaining()), expected.asBytes())
        || in.read() >= 0) {
      throw new FormatException("the backup's rows do not match its digest");
    }
    if (isSigned) {
      judge.signed(this, note, Backup.statement(version, headerBytes, expected));
    }
    hash = expected.toString();
  }
}
