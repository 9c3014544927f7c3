package io.tidemark.store.posting;

import io.tidemark.store.data.ByteReader;
import java.io.IOException;
import java.util.Arrays;

/** Walks the groups of a {@link RunFile} from one of its pages on, and the postings in each. */
final class RunCursor {
  private final RunFile file;
  private final byte[] pages;
  private final ByteReader in = new ByteReader();
  private int nextPage;
  private int nextOffset;
  private int bufferedBytes;

  private boolean inGroup;
  private int keyOffset;
  private int keyLength;
  private int hash;

  private long seqno;
  private int numberAndTag;
  private long amount;
  private long total;

  RunCursor(RunFile file, int firstPage, int pagesInRead) {
    this.file = file;
    this.nextPage = firstPage;
    this.pages = new byte[pagesInRead * RunPages.PAGE_BYTES];
  }

  /** A key whose postings fill several pages has a group in each. */
  boolean nextGroup() {
    while (inGroup) {
      var _ = nextPosting();
    }
    if (in.remaining() == 0 && !turnPage()) {
      return false;
    }
    keyLength = in.getLength();
    keyOffset = in.skip(keyLength);
    hash = RunPages.hash(pages, keyOffset, keyLength);
    total = in.getSigned();
    seqno = file.after();
    inGroup = true;
    return true;
  }

  boolean nextPosting() {
    long step = in.getNumber();
    inGroup = step != 0;
    if (inGroup) {
      seqno += step - 1;
      numberAndTag =
          (int) in.getNumber() << Character.SIZE | in.getByte() << Byte.SIZE | in.getByte();
      amount = in.getSigned();
      total += amount;
    }
    return inGroup;
  }

  long seqno() {
    return seqno;
  }

  PostingRun.Posting posting() {
    return new PostingRun.Posting(RunPages.place(seqno, numberAndTag), amount, total);
  }

  /** Compares the group's key with another, in the order of a file. */
  int compareKey(int otherHash, byte[] array, int offset, int length) {
    return hash != otherHash
        ? Integer.compare(hash, otherHash)
        : Arrays.compare(pages, keyOffset, keyOffset + keyLength, array, offset, offset + length);
  }

  int compareKey(RunCursor other) {
    return compareKey(other.hash, other.pages, other.keyOffset, other.keyLength);
  }

  int hash() {
    return hash;
  }

  boolean hasKeyOf(RunWriter out) {
    return out.isAtKey(pages, keyOffset, keyLength);
  }

  void beginKeyIn(RunWriter out) {
    out.beginKey(pages, keyOffset, keyLength);
  }

  void copyPostingsTo(RunWriter out) throws IOException {
    while (nextPosting()) {
      out.add(seqno, numberAndTag, amount);
    }
  }

  private boolean turnPage() {
    if (nextPage == file.dataPages()) {
      return false;
    }
    if (nextOffset == bufferedBytes) {
      int count = Math.min(pages.length / RunPages.PAGE_BYTES, file.dataPages() - nextPage);
      file.read(nextPage, count, pages);
      bufferedBytes = count * RunPages.PAGE_BYTES;
      nextOffset = 0;
    }
    file.unframe(pages, nextOffset, nextPage++, in);
    nextOffset += RunPages.PAGE_BYTES;
    return true;
  }
}
