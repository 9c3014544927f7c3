package io.tidemark.server.archive;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A file with a checksum of each piece. The caller makes this, then has the file checked, and then
 * takes the pieces. So it uploads the bytes that were checked, and not those of a later, wrong
 * read.
 */
record SummedFile(Path path, List<HashCode> sums) {
  static SummedFile of(Path path) throws IOException {
    List<HashCode> sums = new ArrayList<>();
    for (long left = Files.size(path); left > 0; left -= StateCopy.PIECE_BYTES) {
      sums.add(Hashing.crc32c().hashBytes(read(path, sums.size())));
    }
    return new SummedFile(path, sums);
  }

  byte[] piece(int index) throws IOException {
    byte[] content = read(path, index);
    if (!Hashing.crc32c().hashBytes(content).equals(sums.get(index))) {
      throw new IOException("two reads of " + path + " have given different bytes");
    }
    return content;
  }

  private static byte[] read(Path path, long index) throws IOException {
    return MoreFiles.asByteSource(path)
        .slice(index * StateCopy.PIECE_BYTES, StateCopy.PIECE_BYTES)
        .read();
  }
}
