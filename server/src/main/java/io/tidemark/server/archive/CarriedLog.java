package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.FileEnvelope;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TrimmedException;
import io.tidemark.log.disk.Disk;
import io.tidemark.server.transfer.UnarchivedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A node's log as its archiver reads it: with the entries that came with a copy of the state,
 * because the archive lacked them. Installing a copy empties the log itself, so without these,
 * replacing each disk in turn would lose them. Thread-safe.
 *
 * <pre>
 * carried-AFTER-LAST = envelope of: sized log position at AFTER, a {@link LogChunk} through LAST
 * </pre>
 *
 * The pieces follow one another without a hole, and count only once the log begins where one of
 * them ends. Each is deleted when the archive has it.
 */
final class CarriedLog implements LogReader, UnarchivedLog {
  private static final FileEnvelope FORMAT = new FileEnvelope("TMCL", 1, "carried log");
  private static final Pattern NAME =
      Pattern.compile("carried-([0-9]+\\.[0-9]+)-([0-9]+\\.[0-9]+)");
  private static final int PIECE_BYTES = 4 << 20;

  private record Span(TxId after, TxId last) {
    String name() {
      return "carried-" + after + "-" + last;
    }
  }

  private record Piece(LogPosition start, LogChunk chunk) {
    byte[] encode() {
      byte[] position = start.encode();
      byte[] entries = chunk.encode();
      var body = ByteBuffer.allocate(Integer.BYTES + position.length + entries.length);
      return FORMAT.wrap(body.putInt(position.length).put(position).put(entries).flip()).array();
    }

    static Piece decode(Optional<ByteBuffer> unwrapped) throws IOException {
      ByteBuffer body = unwrapped.orElseThrow(() -> new IOException("a piece of log is damaged"));
      byte[] position = new byte[body.getInt()];
      byte[] entries = new byte[body.get(position).remaining()];
      body.get(entries);
      return new Piece(LogPosition.decode(ByteBuffer.wrap(position)), LogChunk.decode(entries));
    }
  }

  private final LogReader own;
  private final Disk disk;
  private final LongSupplier archivedSeqno;

  /** By their last sequence numbers. */
  private final NavigableMap<Long, Span> pieces = new ConcurrentSkipListMap<>();

  CarriedLog(LogReader own, Disk disk, LongSupplier archivedSeqno) {
    this.archivedSeqno = archivedSeqno;
    this.own = own;
    this.disk = disk;
    for (String name : disk.list()) {
      Matcher parts = NAME.matcher(name);
      if (parts.matches()) {
        var span = new Span(TxId.parse(parts.group(1)), TxId.parse(parts.group(2)));
        pieces.put(span.last.seqno(), span);
      } else if (name.startsWith("carried-")) {
        disk.delete(name); // A crash has interrupted it.
      }
    }
  }

  @Override
  public TxId base() {
    TxId base = own.base();
    Span joint = pieces.get(base.seqno());
    Map.Entry<Long, Span> first = pieces.firstEntry();
    return joint != null && first != null && joint.last.equals(base)
        ? first.getValue().after
        : base;
  }

  @Override
  public List<LogEntry> read(long seqno, int maxBytes) {
    return isCarried(seqno)
        ? pieceAfter(seqno).chunk.entries().stream()
            .filter(entry -> entry.lastSeqno() > seqno)
            .limit(maxBytes == 0 ? 1 : Long.MAX_VALUE)
            .map(LogChunk.Packed::unpack)
            .toList()
        : own.read(seqno, maxBytes);
  }

  @Override
  public LogPosition positionAt(long seqno) {
    if (!isCarried(seqno)) {
      return own.positionAt(seqno);
    }
    Piece piece = pieceAfter(seqno);
    LogPosition position = piece.start;
    for (LogChunk.Packed entry : piece.chunk.entries()) {
      position = entry.lastSeqno() <= seqno ? position.after(entry.unpack()) : position;
    }
    return position;
  }

  boolean isCarried(long seqno) {
    return seqno < own.base().seqno() && seqno >= base().seqno();
  }

  private Piece pieceAfter(long seqno) {
    Map.Entry<Long, Span> holder = pieces.higherEntry(seqno);
    if (holder == null || holder.getValue().after.seqno() > seqno) {
      throw new TrimmedException(seqno, base());
    }
    try (Disk.File file = disk.openToRead(holder.getValue().name())) {
      return Piece.decode(FORMAT.read(file));
    } catch (IOException e) {
      // Other nodes have these entries too, and a piece that stayed would hold the archiver up.
      dropThrough(holder.getKey());
      throw new DamagedLogException(holder.getValue().name() + ": " + e.getMessage());
    }
  }

  @Override
  public byte[] piece(long after, long through) throws IOException {
    long from = Math.max(Math.max(after, archivedSeqno.getAsLong()), base().seqno());
    if (from >= through) {
      return new byte[0];
    }
    try {
      List<LogChunk.Packed> entries =
          read(from, PIECE_BYTES).stream()
              .takeWhile(entry -> entry.lastSeqno() <= through)
              .map(LogChunk.Packed::of)
              .toList();
      if (entries.isEmpty()) {
        throw new IOException("this node's disk lacks the log after sequence number " + from);
      }
      var chunk = LogChunk.endingAt(positionAt(entries.getLast().lastSeqno()), 0, entries);
      return new Piece(positionAt(entries.getFirst().firstSeqno() - 1), chunk).encode();
    } catch (DamagedLogException _) {
      return new byte[0]; // The other node must be able to catch up all the same.
    }
  }

  @Override
  public void take(Source source, LogPosition position) throws IOException {
    if (holdsItself(position)) {
      return;
    }
    for (long after = lastSeqno(); after < position.seqno(); after = lastSeqno()) {
      byte[] encoded = source.piece(after, position.seqno());
      if (encoded.length == 0) {
        return;
      }
      Piece piece = Piece.decode(FORMAT.unwrap(ByteBuffer.wrap(encoded)));
      if (after > 0 && !follows(piece, after)) {
        dropThrough(Long.MAX_VALUE);
        if (piece.start.seqno() <= after) {
          continue; // They were of a history that has been given up.
        }
      }
      var span = new Span(piece.start.id(), piece.chunk.end());
      disk.replace(span.name(), ByteBuffer.wrap(encoded));
      pieces.put(span.last.seqno(), span);
    }
    Span joint = pieces.get(position.seqno());
    if (joint != null
        ? pieceAfter(joint.after.seqno()).chunk.hash() != position.hash()
        : !pieces.isEmpty()) {
      dropThrough(Long.MAX_VALUE);
      throw new IOException("the log that came with the state does not lead to " + position.id());
    }
  }

  /** A repair replaces only the state, and leaves the log as it is. */
  private boolean holdsItself(LogPosition position) {
    try {
      return position.seqno() <= own.base().seqno()
          || own.read(position.seqno() - 1, 0).stream()
              .anyMatch(entry -> entry.lastId().equals(position.id()));
    } catch (TrimmedException | DamagedLogException _) {
      return false;
    }
  }

  private boolean follows(Piece piece, long after) {
    return piece.start.seqno() == after
        && pieces.containsKey(after)
        && pieceAfter(after - 1).chunk.hash() == piece.start.hash();
  }

  private long lastSeqno() {
    Map.Entry<Long, Span> last = pieces.lastEntry();
    return last == null ? 0 : last.getKey();
  }

  /** Deletes the pieces that end at or before a sequence number, oldest first. */
  synchronized void dropThrough(long seqno) {
    for (Span span : List.copyOf(pieces.headMap(seqno, true).values())) {
      pieces.remove(span.last.seqno());
      disk.delete(span.name());
      disk.syncFolder();
    }
  }
}
