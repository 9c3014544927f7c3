package io.tidemark.server.archive;

import com.google.common.collect.ImmutableSortedMap;
import io.tidemark.log.LogPosition;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What a writer announces of a {@link LogChunk} before it stores it. If the writer dies before the
 * chunk's head, and the chunk cannot be read, any log that contains this position can write it
 * again. The outline also lets a reader fetch one transaction without the rest of its chunk.
 *
 * <pre>
 * outline = FORMAT, sized log position, (first seqno, offset)*
 * </pre>
 *
 * @param offsets where some entries begin in the encoded chunk, by their first sequence number. The
 *     last is the chunk's end
 */
record ChunkOutline(LogPosition end, NavigableMap<Long, Integer> offsets) {
  private static final int FORMAT = 1;
  private static final int BYTES_BETWEEN_OFFSETS = 8 << 10;

  /** A chunk and its outline, encrypted. It holds the chunk's bytes only once. */
  record Upload(Archive.Span span, Archive.Sealed outline, Archive.Sealed chunk) {
    void announceAndPut(Archive archive) throws IOException {
      archive.put(outline);
      archive.put(chunk);
    }
  }

  static Upload prepare(Archive archive, LogChunk chunk) throws IOException {
    var offsets = new TreeMap<Long, Integer>();
    byte[] encoded =
        chunk.encode(
            (entry, offset) -> {
              if (offsets.isEmpty()
                  || offset - offsets.lastEntry().getValue() >= BYTES_BETWEEN_OFFSETS) {
                offsets.put(entry.firstSeqno(), offset);
              }
            });
    offsets.put(chunk.end().seqno() + 1, encoded.length);
    byte[] position = chunk.position().encode();
    var out = new ByteWriter(1024).putNumber(FORMAT).putSized(position, 0, position.length);
    offsets.forEach((seqno, offset) -> out.putNumber(seqno).putNumber(offset));
    return new Upload(
        chunk.span(),
        archive.seal(archive.announcements().nameOf(chunk.span()), out.toArray()),
        archive.seal(archive.nameOf(chunk.span()), encoded));
  }

  /** Empty if it is damaged, or release 0.2.0 wrote the chunk. */
  static Optional<ChunkOutline> of(Archive archive, Archive.Span span) throws IOException {
    try {
      var in = new ByteReader(archive.get(archive.announcements().nameOf(span)));
      Archive.requireFormat(in.getNumber(), FORMAT);
      var end = LogPosition.decode(ByteBuffer.wrap(in.getBytes(in.getLength())));
      var offsets = ImmutableSortedMap.<Long, Integer>naturalOrder();
      while (in.remaining() > 0) {
        offsets.put(in.getNumber(), (int) in.getNumber());
      }
      return Optional.of(new ChunkOutline(end, offsets.buildOrThrow()));
    } catch (DamagedObjectException | NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /**
   * The chunk's entries from just before the one after {@code after}, to just past {@code through}.
   */
  List<LogChunk.Packed> entries(ObjectRanges ranges, String chunkName, long after, long through)
      throws IOException {
    int size = offsets.lastEntry().getValue();
    int from = offsets.floorEntry(after + 1).getValue();
    int to = through >= end.seqno() ? size : offsets.higherEntry(through).getValue();
    return LogChunk.decodeEntries(new ByteReader(ranges.read(chunkName, size, from, to - from)));
  }
}
