package io.tidemark.store.txn;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Bound;

/** One change in a client transaction. */
public sealed interface Mutation {
  String table();

  Bytes key();

  /** Sets the key's value. */
  record Put(String table, Bytes key, Bytes value) implements Mutation {}

  /** Removes the key, if it exists. */
  record Delete(String table, Bytes key) implements Mutation {}

  /**
   * Appends a row to a record table, under the owner {@code key}. The value starts with room for
   * the transaction's date. Only the server asks for this.
   */
  record AppendDated(String table, Bytes key, Bytes value) implements Mutation {}

  /** Adds to a counter without reading it. */
  record Add(String table, Bytes key, long delta, Bound bound) implements Mutation {}
}
