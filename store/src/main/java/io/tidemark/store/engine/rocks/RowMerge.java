package io.tidemark.store.engine.rocks;

import java.util.List;

/**
 * Walks several {@link SortedRows} as one, giving only the newest row of each key. It is a
 * tournament whose matches remember their losers, so a row costs one comparison for each round.
 */
final class RowMerge {
  /** Newest first. */
  private final RowCursor[] cursors;

  /** The loser of each match, numbered as in a binary heap, and at zero the winner of all. */
  private final int[] losers;

  /** For each match, whether its loser has the same key as its winner. */
  private final boolean[] ties;

  /** Starts on the first row at or after a key. */
  RowMerge(List<SortedRows> newestFirst, byte[] from) {
    cursors = newestFirst.stream().map(rows -> new RowCursor(rows, from)).toArray(RowCursor[]::new);
    losers = new int[cursors.length];
    ties = new boolean[cursors.length];
    if (cursors.length > 0) {
      losers[0] = playUpTo(1);
    }
  }

  boolean isValid() {
    return cursors.length > 0 && row().isValid();
  }

  RowCursor row() {
    return cursors[losers[0]];
  }

  /** Moves to the next key. */
  void next() {
    boolean superseded;
    do {
      superseded = false;
      int winner = losers[0];
      cursors[winner].next();
      for (int match = (winner + cursors.length) / 2; match > 0; match /= 2) {
        superseded |= ties[match];
        winner = play(match, winner, losers[match]);
      }
      losers[0] = winner;
    } while (superseded);
  }

  private int playUpTo(int match) {
    return match >= cursors.length
        ? match - cursors.length
        : play(match, playUpTo(2 * match), playUpTo(2 * match + 1));
  }

  private int play(int match, int one, int other) {
    int order =
        !cursors[one].isValid()
            ? 1
            : !cursors[other].isValid() ? -1 : cursors[one].compareKey(cursors[other]);
    boolean oneWins = order < 0 || (order == 0 && one < other);
    ties[match] = order == 0;
    losers[match] = oneWins ? other : one;
    return oneWins ? one : other;
  }
}
