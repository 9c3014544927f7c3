package io.tidemark.log;

import java.nio.ByteBuffer;
import java.util.OptionalLong;

/**
 * The payload of a {@link LogEntry.Kind#RECOVERY} entry.
 *
 * <pre>
 * payload = term of the latest commit that the leader knew of (8), nonce (8), blind (1 or absent)
 * </pre>
 *
 * Releases before 0.6.0 read only the term.
 */
public final class BreakEntry {
  private static final int BYTES = 2 * Long.BYTES;

  private BreakEntry() {}

  /**
   * Encodes it.
   *
   * @param isBlind whether the recovery was made without a look at the archive
   */
  public static byte[] payload(long sharedTerm, byte[] nonce, boolean isBlind) {
    return ByteBuffer.allocate(BYTES + (isBlind ? 1 : 0)).putLong(sharedTerm).put(nonce).array();
  }

  /** Empty for the first releases' entries, which have no payload. */
  static OptionalLong sharedTermIn(LogEntry entry) {
    return entry.payload().length < Long.BYTES
        ? OptionalLong.empty()
        : OptionalLong.of(ByteBuffer.wrap(entry.payload()).getLong());
  }

  /** Whether the archive may hold commits that this recovery dropped, and that nobody named. */
  public static boolean isBlind(LogEntry entry) {
    return entry.kind() == LogEntry.Kind.RECOVERY && entry.payload().length > BYTES;
  }
}
