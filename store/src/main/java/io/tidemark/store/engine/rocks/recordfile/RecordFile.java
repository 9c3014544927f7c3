package io.tidemark.store.engine.rocks.recordfile;

import io.tidemark.store.engine.RecordFileId;
import org.jspecify.annotations.Nullable;

/** One file in the list of {@link RecordFiles}. */
sealed interface RecordFile permits GrowingFile, FinishedFile {
  /** One more than that of the file before it. */
  long number();

  /** Its rows were appended after this sequence number. */
  long after();

  /** Null while it still takes rows. */
  @Nullable RecordFileId id();

  String name();

  long bytes();

  default long through() {
    RecordFileId id = id();
    return id == null ? Long.MAX_VALUE : id.through();
  }
}
