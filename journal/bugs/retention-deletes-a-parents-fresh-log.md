# The retention deleted a parent's log that was seconds old

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.4.0.

**How it showed.** A restored cluster had had an archive of its own for longer than the retention of 60 s, while its parent ran on. It took over late, and fetched the parent's archive with `archive move --from`. The parent's last commits were deleted at an age of 24 to 27 s.

**Cause.** The successor deleted its parents' objects once its own oldest copy was older than the retention. That assumes that a parent stops before its successor begins. [An earlier fix](retention-takes-dates-for-ages.md) had corrected the age of that copy, and left the assumption.

**Fix.** Each earlier part has a timer of its own (`SucceededParts`). It counts the time that the node has run since it first saw the part end where it ends now, by the names of its chunks and copies. Anything newer starts it again, be it from a fetch, a parent that was cut off, or a node that a recovery gave up. The end is looked at again for each page of names that is deleted. The parts go only when all are old, since a restore into one may begin in an earlier one.

**Ruled out,** by reasoning. The dates in the parent's chunks are the ledger's, which lag after a restore. The parent's own notes of its copies say nothing of the log after the last copy. The time of the take-over does not cover a parent that goes on writing. Removing the late take-over is no cure either, since clusters that made one can still fetch.

**Cost.** Log that is fetched late stays for a whole retention, even if it is older. Each node keeps one small file for each such part.

**Test.** `ArchiveRetentionTest.aParentsLogThatArrivesLateIsKeptForAWholeRetention`, which failed before.
