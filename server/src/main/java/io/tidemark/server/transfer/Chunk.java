package io.tidemark.server.transfer;

import io.tidemark.log.FileEnvelope;
import io.tidemark.store.engine.StateFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Names a piece of one of a manifest's files. An empty file has one empty piece.
 *
 * @param file the file's index in the manifest
 */
record Chunk(int file, long offset) {
  static final int MAX_DATA_BYTES = 1 << 20;

  private static final FileEnvelope FORMAT = new FileEnvelope("TMCH", 1, "checkpoint chunk");
  private static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES + Long.BYTES;

  /** The pieces of the wanted files, in order. */
  static Iterator<Chunk> allOf(Manifest manifest, IntPredicate wanted) {
    return IntStream.range(0, manifest.files().size())
        .filter(wanted)
        .boxed()
        .flatMap(
            file ->
                Stream.iterate(
                    new Chunk(file, 0),
                    chunk -> chunk.offset == 0 || chunk.offset < chunk.fileIn(manifest).bytes(),
                    chunk -> new Chunk(file, chunk.offset + MAX_DATA_BYTES)))
        .iterator();
  }

  StateFile fileIn(Manifest manifest) {
    return manifest.files().get(file);
  }

  int dataBytes(Manifest manifest) {
    return Math.clamp(fileIn(manifest).bytes() - offset, 0, MAX_DATA_BYTES);
  }

  /** Checksums the data together with its place, so that it fits nowhere else. */
  byte[] encode(Manifest manifest, ByteBuffer data) {
    var body = ByteBuffer.allocate(PREFIX_BYTES + data.remaining());
    body.putLong(manifest.id()).putInt(file).putLong(offset).put(data);
    return FORMAT.wrap(body.flip()).array();
  }

  /** The data of this piece, or an exception if {@code encoded} is anything else. */
  ByteBuffer decode(Manifest manifest, byte[] encoded) throws IOException {
    ByteBuffer body = FORMAT.unwrap(ByteBuffer.wrap(encoded)).orElse(null);
    if (body == null
        || body.remaining() != PREFIX_BYTES + dataBytes(manifest)
        || body.getLong() != manifest.id()
        || body.getInt() != file
        || body.getLong() != offset) {
      throw new IOException(
          "%s is damaged or cut short after byte %d".formatted(fileIn(manifest).name(), offset));
    }
    return body;
  }
}
