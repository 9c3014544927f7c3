package io.tidemark.server.archive;

/**
 * What a reader of the committed log needs of it.
 *
 * @param archiveOnly nothing from the node's disk, and {@code TOO_OLD} at a hole in the archive
 * @param appendsOnly only appended rows, which the archive has even where it lacks the log
 * @param sinceMillis nothing that is dated earlier, so the retention may have deleted that
 */
public record Reading(boolean archiveOnly, boolean appendsOnly, long sinceMillis) {
  public static final Reading WHOLE = new Reading(false, false, 0);
  public static final Reading APPENDS = new Reading(false, true, 0);
}
