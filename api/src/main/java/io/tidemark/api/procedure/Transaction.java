package io.tidemark.api.procedure;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import java.time.Instant;

/**
 * A procedure's view of the store: one version plus its own writes. Whatever it reads, including
 * absent keys and ranges, is unchanged at the moment that it gets its ID.
 */
public interface Transaction extends Reader {
  Principal caller();

  /** The caller's ID for this request, or one that the server made up if the caller gave none. */
  Bytes requestId();

  /**
   * When the request arrived, within 2 s of the leader's wall clock. Use it for expiry times only.
   */
  Instant now();

  void put(Table table, Bytes key, Bytes value);

  void delete(Table table, Bytes key);

  /**
   * Adds to a counter (see {@link Bytes#ofLong}) without reading it, so that transactions which add
   * to one key never conflict. The sum is formed and checked when the transaction gets its ID.
   * Several adds to one key are summed first, and each one's bound is checked on the result.
   * Reading the key afterwards gives the sum, and is an ordinary read that can lose a race. Tables
   * with indexes take no adds.
   */
  void add(Table table, Bytes key, long delta, Bound bound);
}
