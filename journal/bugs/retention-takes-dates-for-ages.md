# The retention deleted log that was two days old

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** With a retention of 30 days, a backup of 35 days was restored with `--take-over`. Soon after `advance-time`, all of the parent's log was gone. By reasoning, a slow clock or a stop of over a week shortened the retention of the cluster's own log in the same way.

**Cause.** A copy of the state is dated by the ledger's time, and the retention took that date for its age.

**Fix.** Each node notes, by its own clock, when it first sees a copy. The age counts from the latest of those times, of the date and of the restore. A time that lies in the future is passed over, so that a fast clock cannot stop the retention. What excuses missing log as expired goes by the same age, and a parent's record of what it gave up now counts only as far as the restore kept its log.

**Test.** `ArchiveRetentionTest.theRestoreOfAnOldStateDoesNotShortenTheParentsRetention`, and the two tests after it.

**Cost.** One empty object for each copy and node, and one listing by each node every 10 s.

**Ruled out,** by reasoning. A second time inside the copy's list could not be read by nodes of 0.3.0, and would have only the writer's clock, which may be the slow one. Dating the copy later would keep a restore to a time from using it.

**When every clock is slow.** All of those times were then too early, and mending the clocks deleted young log. That was first thought to have no cure, until a reviewer (a model) pointed out that a node's running time is a lower bound of any age. Each node now adds that up for each copy, across restarts, and deletes only when it agrees (`RetentionTimer`, `ArchiveRetentionTest.theMendingOfClocksThatWereAllSlowDeletesNothing`). So time during which the writer was stopped does not count, and a new or upgraded writer deletes nothing for one retention.
