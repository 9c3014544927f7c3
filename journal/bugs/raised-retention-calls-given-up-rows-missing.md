# Once the archive's retention is raised, retired rows that it gave up seem lost

Kind: promise. State: open.

**Found by** a model that tested `archive move` on a real node. Release 0.3.0 showed it in two runs of two.

**How it showed.** A `retention` of 16 s deleted old log. It was raised to an hour, and `record_retention` was lowered to 12 s. `archive check` then exited with 1, and said that the first periods were "not in the archive".

**Cause.** Those periods had retired before the change, because less than a quarter of the disk was free, and the short retention had given them up, as it should. `ArchiveRetention.edge` goes by today's setting, so afterwards it finds no copy that is old enough, and `ArchiveReader` takes the hole for a loss. A reader is no longer told the ID to go on from, and one that wants only later dates no longer passes over the hole. That lasts until the oldest copy is older than the new retention, or for good if the retention is removed.

**A wrong guess** was that the rows had retired after the change without being stored. In a run that showed the bug, the record had retired through 1.499 before the change, and the last missing period ended at 1.305. In a run in which nothing had retired by then, the rows were stored under `appends` before they retired, and the check passed.

**Why it is open.** The obvious fix, which was not built, has readers excuse all that the `lost` record covers. But that record also covers rows that were still on the nodes and were stored later, which may be those of years. `archive check` would then pass after a real loss of them, and the leader's search for holes already begins after that record. A safe fix records how far the rows had retired while the retention gave them up.

**Meanwhile,** `archive check --from PERIOD` checks the periods after the hole.

**Test.** `ArchiveRetentionTest.aReaderStillPassesOverWhatWasGivenUpOnceTheRetentionIsRaised` is expected to fail. `UnbrokenLogTest.rowsWhoseLogAShorterRetentionDeletedAreStoredBeforeTheyRetire` shows that rows which are still on the nodes are kept.
