package io.tidemark.api.procedure;

import io.tidemark.api.TxId;

/**
 * One query's way to the rows of an application's record tables that have not {@linkplain Retired
 * retired}, in commit order. It finds a transaction's rows without knowing their owners.
 */
public interface KeptRecord {
  /** The version that the query reads. */
  TxId version();

  /**
   * The rows after one sequence number, as far as another or for about a megabyte. The first may
   * not be before the last that has retired, nor the second after the {@link #version}.
   */
  RetiredRecord.Part read(long after, long through);
}
