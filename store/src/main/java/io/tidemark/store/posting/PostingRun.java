package io.tidemark.store.posting;

import io.tidemark.api.procedure.RecordIndex.Place;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The postings of the transactions after one sequence number, up to and with another. */
sealed interface PostingRun permits OpenRun, RunFile {
  /** The key of the marks. The amount of each is its row's date. A run ends at a mark. */
  byte[] MARKS = {};

  /**
   * What one row added to a key.
   *
   * @param total the sum of the key's amounts in this run, up to and with this one
   */
  record Posting(Place place, long amount, long total) {}

  long after();

  long through();

  /** The key's last posting up to a sequence number. */
  @Nullable Posting last(byte[] key, long throughSeqno);

  /** Offers the key's postings after a sequence number, for as long as they are wanted. */
  void offerAfter(byte[] key, long seqno, Predicate<Posting> wanted);
}
