package io.tidemark.store.engine.rocks.values;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.recordfile.PlainFile;
import io.tidemark.store.engine.rocks.table.Lz4Blocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Makes and reads the parts of a file of values. A frame's checksum covers its key and version, so
 * it holds wherever the frame moves, and no place can give another's value.
 */
public final class Frames {
  private static final int SUM_BYTES = Integer.BYTES;

  private Frames() {}

  /** Reads a value from a state that may be damaged, and needs no list for it. */
  public static Versioned salvage(Path folder, byte[] key, ValuePlace place) {
    Path path = folder.resolve(ValueFile.nameOf(place.file()));
    try (PlainFile file = PlainFile.toRead(path)) {
      return valueOf(read(file, path, key, place), place);
    } catch (IOException e) {
      throw EngineFailures.ofReading(e, path);
    }
  }

  /** Returns the frame of a value, which is one of the two writers. */
  static ByteWriter make(byte[] key, long seqno, ByteWriter value, ByteWriter spare) {
    spare.truncate(0);
    Lz4Blocks.append(value, spare);
    ByteWriter frame = spare.size() < value.size() - value.size() / 8 ? spare : value;
    return withSum(key, seqno, frame);
  }

  /** Ends the list of a file's keys. */
  static ByteWriter endKeys(long number, ByteWriter keys) {
    return withSum(new byte[0], number, keys);
  }

  static byte[] read(PlainFile file, Path path, byte[] key, ValuePlace place) throws IOException {
    return checked(file, path, place.offset(), place.frameBytes(), key, place.seqno());
  }

  static Versioned valueOf(byte[] frame, ValuePlace place) {
    int length = frame.length - SUM_BYTES;
    return new Versioned(
        place.term(),
        place.seqno(),
        length == place.valueBytes()
            ? Arrays.copyOf(frame, length)
            : Lz4Blocks.expand(frame, length, place.valueBytes()));
  }

  static List<byte[]> readKeys(PlainFile file, Path path, ValueFile listed) throws IOException {
    int length = listed.bytes() - listed.keysAt();
    byte[] part = checked(file, path, listed.keysAt(), length, new byte[0], listed.number());
    List<byte[]> keys = new ArrayList<>();
    for (var in = new ByteReader(part); in.remaining() > SUM_BYTES; ) {
      keys.add(in.getBytes(in.getLength()));
    }
    return keys;
  }

  private static ByteWriter withSum(byte[] key, long number, ByteWriter body) {
    return body.put(Ints.toByteArray(sum(key, number, body.array(), body.size())), 0, SUM_BYTES);
  }

  private static byte[] checked(
      PlainFile file, Path path, int offset, int length, byte[] key, long number)
      throws IOException {
    byte[] part = file.read(offset, length);
    int end = length - SUM_BYTES;
    if (part.length < length || ByteBuffer.wrap(part).getInt(end) != sum(key, number, part, end)) {
      throw new EngineException(
          EngineException.Kind.DAMAGED, path + " is damaged at byte " + offset, null);
    }
    return part;
  }

  private static int sum(byte[] key, long number, byte[] body, int length) {
    var crc = new CRC32C();
    crc.update(key);
    crc.update(Longs.toByteArray(number));
    crc.update(body, 0, length);
    return (int) crc.getValue();
  }
}
