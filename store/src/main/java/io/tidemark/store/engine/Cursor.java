package io.tidemark.store.engine;

import io.tidemark.store.data.Versioned;

/**
 * Rows in the order of a scan, starting before the first. One thread at a time; close it before its
 * view.
 */
public interface Cursor extends AutoCloseable {
  /** Moves to the next row, if there is one. */
  boolean next();

  /** The row's stored key, which the caller may keep. */
  byte[] key();

  Versioned value();

  @Override
  void close();
}
