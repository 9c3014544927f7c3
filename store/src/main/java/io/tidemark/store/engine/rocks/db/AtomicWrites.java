package io.tidemark.store.engine.rocks.db;

import io.tidemark.store.data.ByteWriter;

/** Takes records that will become durable together. It copies the values, and may keep the keys. */
public interface AtomicWrites {
  void put(Column column, byte[] key, ByteWriter value);

  void delete(Column column, byte[] key);
}
