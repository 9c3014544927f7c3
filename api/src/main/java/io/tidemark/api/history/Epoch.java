package io.tidemark.api.history;

/**
 * A stretch of a history in which no commit was given up. The founding begins the first epoch, and
 * each {@code tidemark recover} begins another.
 *
 * @param firstTerm the term in which that recovery was committed, or 0 for the first epoch
 */
public record Epoch(HistoryId history, long firstTerm) {
  @Override
  public String toString() {
    return history + "/" + firstTerm;
  }
}
