package io.tidemark.store.posting;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.store.data.ByteWriter;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;

/** Writes a file of {@link RunPages}. Unless it is finished, closing it leaves nothing behind. */
final class RunWriter implements AutoCloseable {
  private static final int MOST_POSTING_BYTES = 26;
  private static final int MOST_GROUP_OVERHEAD_BYTES = 12;
  private static final int PAGES_IN_WRITE = 64;

  /** A long merge syncs as it goes, so that the log's syncs never queue behind gigabytes. */
  private static final int PAGES_IN_SYNC = 1024;

  private final RunPages.Trailer trailer;
  private final Path target;
  private final Path temporary;
  private final FileOutputStream file;
  private final ByteBuffer unwritten = ByteBuffer.allocate(PAGES_IN_WRITE * RunPages.PAGE_BYTES);
  private final ByteWriter page = new ByteWriter(RunPages.PAGE_BYTES);
  private final ImmutableIntArray.Builder fences = ImmutableIntArray.builder();
  private final byte[] key = new byte[RecordIndexer.KEY_BYTES];
  private int keyLength;
  private int pages;
  private boolean inGroup;
  private long lastSeqno;
  private long total;

  RunWriter(Path folder, RunPages.Trailer trailer) throws IOException {
    this.trailer = trailer;
    String name = "%015d-%015d".formatted(trailer.after(), trailer.through());
    target = Files.createDirectories(folder).resolve(name + RunFile.SUFFIX);
    temporary = folder.resolve(name + ".new");
    file = new FileOutputStream(temporary.toFile());
  }

  /** Says whose postings follow. Keys come in the file's order, and may repeat. */
  void beginKey(byte[] array, int offset, int length) {
    if (!isAtKey(array, offset, length)) {
      endGroup();
      System.arraycopy(array, offset, key, 0, length);
      keyLength = length;
      total = 0;
    }
  }

  boolean isAtKey(byte[] array, int offset, int length) {
    return Arrays.equals(key, 0, keyLength, array, offset, offset + length);
  }

  void add(long seqno, int numberAndTag, long amount) throws IOException {
    int needed = MOST_POSTING_BYTES + (inGroup ? 0 : keyLength + MOST_GROUP_OVERHEAD_BYTES);
    if (page.size() + needed > RunPages.CONTENT_BYTES) {
      endPage();
    }
    if (!inGroup) {
      if (page.size() == 0) {
        fences.add(RunPages.hash(key, 0, keyLength));
      }
      page.putSized(key, 0, keyLength).putSigned(total);
      lastSeqno = trailer.after();
      inGroup = true;
    }
    page.putErraticNumber(seqno - lastSeqno + 1).putNumber(numberAndTag >>> Character.SIZE);
    page.putByte(numberAndTag >>> Byte.SIZE)
        .putByte(numberAndTag)
        .putErraticNumber(amount << 1 ^ amount >> 63);
    lastSeqno = seqno;
    total += amount;
  }

  RunFile finish() throws IOException {
    endPage();
    int dataPages = pages;
    for (int fence : fences.build().toArray()) {
      if (page.put(Ints.toByteArray(fence), 0, Integer.BYTES).size() == RunPages.CONTENT_BYTES) {
        endPage();
      }
    }
    endPage();
    trailer.encode(dataPages, page);
    endPage();
    write(true);
    Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
    return RunFile.open(target);
  }

  @Override
  public void close() throws IOException {
    try (file) {
      Files.deleteIfExists(temporary);
    }
  }

  private void endGroup() {
    if (inGroup) {
      page.putByte(0);
      inGroup = false;
    }
  }

  private void endPage() throws IOException {
    endGroup();
    if (page.size() > 0) {
      RunPages.frame(page, pages++, unwritten);
      page.truncate(0);
      if (!unwritten.hasRemaining()) {
        write(pages % PAGES_IN_SYNC == 0);
      }
    }
  }

  /** A run that was never merged is not synced: it is seconds of work, and checksums guard it. */
  private void write(boolean sync) throws IOException {
    file.write(unwritten.array(), 0, unwritten.position());
    unwritten.clear();
    if (sync && trailer.merges() > 0) {
      file.getFD().sync();
    }
  }
}
