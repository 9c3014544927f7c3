package io.tidemark.ledger;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A bank's entries in commit order. It may leave out those that cannot matter to one statement. */
interface EntrySource {
  boolean hasNext();

  /** Null for a row that has no entry, such as that of a netting's sender with no leg in it. */
  @Nullable Entry peek();

  void advance();

  /**
   * For a reader that needs only the sums of all further entries. From now on this may move past
   * entries that an index has, and add them to the sums.
   *
   * @return whether it has moved past the next entry
   */
  boolean skipIndexed(Map<String, Long> sums);

  /** The size of the rows that it has fetched, those that lie ahead included. */
  long bytesRead();

  /** The place after all that has been passed. */
  BankRecords.Position position();
}
