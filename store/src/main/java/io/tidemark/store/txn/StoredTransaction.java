package io.tidemark.store.txn;

import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Catalog;
import io.tidemark.store.StoredReader;
import io.tidemark.store.rights.RuleReader;
import io.tidemark.store.window.StoredKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that can also reach stored keys, past the catalog. The body of an {@link
 * Operation.Inline} is given one, so that the store can maintain its own indexes.
 */
public interface StoredTransaction extends Transaction {
  /** The catalog that it runs under. */
  Catalog catalog();

  /** Reads stored keys and ranges, on which the transaction then depends. */
  StoredReader stored();

  /**
   * This run's version, and the one that bounds it on the other side of the Pending writes. Unlike
   * {@link #rights}, they let a read rule be asked once in each. The run depends on neither.
   */
  List<RuleReader> ruleStates();

  /** Puts a value, or deletes the key if it is null. */
  void set(StoredKey key, byte @Nullable [] value);
}
