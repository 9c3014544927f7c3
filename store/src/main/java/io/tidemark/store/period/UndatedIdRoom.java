package io.tidemark.store.period;

/**
 * Judges the disk that undated request IDs take, which only grows. With 900 GB of them, the
 * operator is warned below 1,800 GB of free disk. Below 90 GB, new IDs are refused: first to those
 * who hold over 22 GB, and then to ever smaller holders, so that the disk is never quite full.
 *
 * <p>If other data takes three quarters of the disk, the IDs are not what fills it. Then nobody is
 * warned about them or refused, however little is free.
 */
public record UndatedIdRoom(long idBytes, long freeBytes, long totalBytes) {
  /** Whether the IDs have taken a third of the room that there is for them. */
  public boolean isRunningOut() {
    return idBytes > freeBytes / 2 && idBytes + freeBytes > totalBytes / 4;
  }

  /** Whether an identity that holds so many bytes of the IDs is refused new ones. */
  public boolean refusesHolderOf(long heldBytes) {
    return isRunningOut() && freeBytes < idBytes / 10 && heldBytes > freeBytes / 4;
  }
}
