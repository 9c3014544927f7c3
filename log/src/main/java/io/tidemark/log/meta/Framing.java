package io.tidemark.log.meta;

import io.tidemark.log.disk.Disk;
import java.nio.ByteBuffer;
import java.util.Optional;

/** The version and checksum around a record's body. {@code io.tidemark.log.Envelope} is one. */
public interface Framing {
  /** Frames the remaining bytes of {@code body}. */
  ByteBuffer wrap(ByteBuffer body);

  /**
   * The body of the frame that starts at the offset, or empty if the frame is damaged or
   * unreadable.
   */
  Optional<ByteBuffer> read(Disk.File file, long offset);
}
