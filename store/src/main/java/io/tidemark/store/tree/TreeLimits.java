package io.tidemark.store.tree;

/**
 * The sizes of the tree's parts. Tests and the simulator use small ones.
 *
 * @param tileLeaves the most leaves in a tile, and so in a stretch; a power of two
 * @param tilesPerWrite how many full tiles wait before their stretches are stored
 * @param stretchTransactions a stretch spans no more, so that its rows are quick to read again
 * @param stretchBytes nor more of the log than this
 */
public record TreeLimits(
    int tileLeaves, int tilesPerWrite, long stretchTransactions, long stretchBytes) {
  public static final TreeLimits DEFAULT = new TreeLimits(8192, 8, 1 << 16, 16 << 20);

  /** So many tiles stay in memory though they are stored, for the receipts of recent payments. */
  int keptTiles() {
    return 2 * tilesPerWrite;
  }

  /** With so many in memory, hashing waits until some are stored. */
  int mostTiles() {
    return 8 * tilesPerWrite;
  }
}
