package io.tidemark.log.meta;

import io.tidemark.log.disk.Disk;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Frames a record of at most one sector twice, a page apart, so that it outlasts damage to either
 * copy. The first sound one counts. A program that knows only the inner framing uses the first.
 */
public record TwoCopies(Framing inner) implements Framing {
  private static final int SECTOR_BYTES = 512;
  private static final int PAGE_BYTES = 4096;

  @Override
  public ByteBuffer wrap(ByteBuffer body) {
    ByteBuffer frame = inner.wrap(body);
    if (frame.remaining() > SECTOR_BYTES) {
      throw new IllegalArgumentException("a crash could tear both copies of so long a record");
    }
    var both = ByteBuffer.allocate(PAGE_BYTES + frame.remaining());
    return both.put(frame.duplicate()).position(PAGE_BYTES).put(frame).flip();
  }

  @Override
  public Optional<ByteBuffer> read(Disk.File file, long offset) {
    return inner.read(file, offset).or(() -> inner.read(file, offset + PAGE_BYTES));
  }
}
