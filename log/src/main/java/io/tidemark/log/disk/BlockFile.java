package io.tidemark.log.disk;

import java.nio.ByteBuffer;

/**
 * Turns reads and appends of any size into whole blocks, as direct I/O demands. A write zeroes the
 * rest of its last block, so it must be at the end of what the file holds.
 */
final class BlockFile implements Disk.File {
  static final int BLOCK_BYTES = 4096;

  private static final int READ_BYTES = 512 << 10;

  /**
   * Each request waits its turn on a busy disk, so this over that wait is the most that a log can
   * write in a second.
   */
  private static final int WRITE_BYTES = 4 << 20;

  private static final byte[] ZEROS = new byte[BLOCK_BYTES];

  /**
   * Given a heap buffer, Java 25 stages direct I/O in a temporary one, and leaks that whenever it
   * finds it in its cache unaligned.
   */
  private static final ThreadLocal<ByteBuffer> FOR_READS = alignedBuffer(READ_BYTES);

  private static final ThreadLocal<ByteBuffer> FOR_WRITES = alignedBuffer(WRITE_BYTES);

  private final Disk.File file;

  /** The last block written, which the next append starts in. */
  private final byte[] tail = new byte[BLOCK_BYTES];

  private long tailOffset = -1;

  BlockFile(Disk.File file) {
    this.file = file;
  }

  @Override
  public long size() {
    return file.size();
  }

  @Override
  public void read(long offset, ByteBuffer into) {
    while (into.hasRemaining()) {
      int skip = (int) (offset % BLOCK_BYTES);
      ByteBuffer blocks = blocksFor(skip + (long) into.remaining(), FOR_READS.get());
      file.read(offset - skip, blocks);
      int length = Math.min(into.remaining(), blocks.position() - skip);
      if (length <= 0) {
        return;
      }
      into.put(blocks.slice(skip, length));
      offset += length;
    }
  }

  @Override
  public void write(long offset, ByteBuffer from) {
    while (from.hasRemaining()) {
      int skip = (int) (offset % BLOCK_BYTES);
      long start = offset - skip;
      if (skip > 0 && start != tailOffset) {
        read(start, ByteBuffer.wrap(tail, 0, skip));
      }
      ByteBuffer blocks = blocksFor(skip + (long) from.remaining(), FOR_WRITES.get());
      int size = blocks.remaining();
      int length = Math.min(from.remaining(), size - skip);
      blocks.put(0, tail, 0, skip);
      blocks.put(skip, from, from.position(), length);
      blocks.put(skip + length, ZEROS, 0, size - skip - length);
      from.position(from.position() + length);
      tailOffset = -1;
      file.write(start, blocks);
      blocks.get(size - BLOCK_BYTES, tail);
      tailOffset = start + size - BLOCK_BYTES;
      offset += length;
    }
  }

  @Override
  public void sync() {
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }

  private static ThreadLocal<ByteBuffer> alignedBuffer(int bytes) {
    return ThreadLocal.withInitial(
        () -> ByteBuffer.allocateDirect(bytes + 2 * BLOCK_BYTES).alignedSlice(BLOCK_BYTES));
  }

  private static ByteBuffer blocksFor(long bytes, ByteBuffer buffer) {
    long size = Math.min(buffer.capacity(), Math.ceilDiv(bytes, BLOCK_BYTES) * BLOCK_BYTES);
    return buffer.clear().limit((int) size);
  }
}
