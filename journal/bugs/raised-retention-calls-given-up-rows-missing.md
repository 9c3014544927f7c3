# Once the archive's retention is raised, retired rows that it gave up seem lost

Kind: promise. State: fixed.

**Found by** a model that tested `archive move` on a real node. Release 0.3.0 showed it in two runs of two.

**How it showed.** A `retention` of 16 s deleted old log. It was raised to an hour, and `record_retention` was lowered to 12 s. `archive check` then exited with 1, and said that the first periods were "not in the archive".

**Cause.** Those periods had retired before the change, because less than a quarter of the disk was free, and the short retention had given them up, as it should. `ArchiveRetention.edge` goes by today's setting, so afterwards it finds no copy that is old enough, and `ArchiveReader` takes the hole for a loss. A reader is no longer told the ID to go on from, and one that wants only later dates no longer passes over the hole. That lasts until the oldest copy is older than the new retention, or for good if the retention is removed.

**A wrong guess** was that the rows had retired after the change without being stored. In a run that showed the bug, the record had retired through 1.499 before the change, and the last missing period ended at 1.305. In a run in which nothing had retired by then, the rows were stored under `appends` before they retired, and the check passed.

**Fix.** Readers also go by the `lost` record that the retention left (`GivenUp`). That record may cover rows which were still on the nodes and were stored later. So the leader notes under `kept/` where it begins to store such rows, and nothing after that note is excused. In an archive of 0.3.0, the first stored rows stand in for the note.

**Cost.** The stored rows have no dates. So a reader passes over the hole unasked only if it wants dates after the deleted log's end. Any other is told the ID to go on from.

**Test.** `ArchiveRetentionTest.aReaderStillPassesOverWhatWasGivenUpOnceTheRetentionIsRaised` failed before. `UnbrokenLogTest.aLossOfSuchRowsDoesNotPassForThatRetentionsWork` guards the note. `UnbrokenLogTest.rowsWhoseLogAShorterRetentionDeletedAreStoredBeforeTheyRetire` shows that rows which are still on the nodes are kept.
