package io.tidemark.store.engine.rocks.recordformat;

import java.io.IOException;

/** Some copy of one file of the record, which may be damaged, on this node or on another. */
@FunctionalInterface
public interface FileBytes {
  /** The bytes from an offset on. They are fewer than wanted only if the copy has no more. */
  byte[] read(long offset, int length) throws IOException;
}
