package io.tidemark.store.engine.rocks.recordfile;

import com.google.common.hash.HashCode;
import com.google.common.primitives.Ints;
import io.tidemark.store.data.ByteWriter;
import java.security.MessageDigest;
import java.util.zip.CRC32C;
import org.apache.commons.codec.digest.DigestUtils;

/** The running checksum and hash of a file's bytes. */
final class Sums {
  /** Those of a file's first bytes. */
  record Prefix(int bytes, int checksum, HashCode hash) {}

  private final CRC32C checksum = new CRC32C();
  private final MessageDigest hash = DigestUtils.getSha256Digest();
  private int bytes;

  void add(ByteWriter more) {
    checksum.update(more.array(), 0, more.size());
    hash.update(more.array(), 0, more.size());
    bytes = Math.addExact(bytes, more.size());
  }

  Prefix soFar() {
    try {
      byte[] digest = ((MessageDigest) hash.clone()).digest();
      return new Prefix(bytes, (int) checksum.getValue(), HashCode.fromBytes(digest));
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("this JDK cannot copy a running hash", e);
    }
  }

  /** Ends the file's last bytes with the checksum, so that it has {@link FinishedFile#CHECKSUM}. */
  void close(ByteWriter last) {
    checksum.update(last.array(), 0, last.size());
    last.put(Ints.toByteArray(Integer.reverseBytes((int) checksum.getValue())), 0, Integer.BYTES);
  }
}
