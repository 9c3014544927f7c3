package io.tidemark.server.archive;

/**
 * What a reader of the committed log needs of it.
 *
 * @param archiveOnly nothing from the node's disk, and {@code TOO_OLD} at a hole in the archive
 * @param appendsOnly only appended rows, which the archive has even where it lacks the log
 * @param sinceMillis nothing that is dated earlier, so the retention may have deleted that
 * @param fetchedOnly of the archive, only the chunks that are in memory, so that it never waits
 */
public record Reading(
    boolean archiveOnly, boolean appendsOnly, long sinceMillis, boolean fetchedOnly) {
  public static final Reading WHOLE = new Reading(false, false, 0);
  public static final Reading APPENDS = new Reading(false, true, 0);

  public Reading(boolean archiveOnly, boolean appendsOnly, long sinceMillis) {
    this(archiveOnly, appendsOnly, sinceMillis, false);
  }

  /** The same, of what has been fetched already. */
  public Reading ofFetched() {
    return new Reading(archiveOnly, appendsOnly, sinceMillis, true);
  }
}
