package io.tidemark.store.engine.rocks.recordformat;

import java.io.IOException;
import java.util.List;

/** Finds the rows of one file. Thread-safe. */
public sealed interface FileIndex permits GrowingIndex, StoredIndex {
  /** The text of the file's {@link Phrases}. */
  byte[] phrases();

  /** The first selected rows in the scan's order. They are fewer only if there are no more. */
  List<Place> places(WantedRows wanted, int most, FileBytes file) throws IOException;

  /** The offset of a row at or shortly before the first one after a sequence number. */
  int offsetBefore(long seqno);

  /** An offset by which the rows up to a sequence number have ended, and that has been written. */
  int offsetAfter(long seqno);

  /** About what share of the file's rows have keys below an edge. It reads nothing. */
  double shareBelow(byte[] edge);
}
