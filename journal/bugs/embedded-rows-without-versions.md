# `compute` returned rows whose `version()` and `toString()` threw

Kind: crash or hang. State: fixed.

**Found by** a model testing the core at 0b9e599.

**How it showed.** Six threads each returned the row that they had scanned and replaced. Printing it threw `VersionNotYetKnown`, an `Error`, for a sixth of the rows, after the transaction had taken effect.

**Cause.** A rerun shows the writes of the calls ahead of it with a placeholder for a version. A procedure's result becomes JSON within the run, where that error makes it run again. The body of an `update` or `compute` hands out the row itself.

**Fix.** Such a body is stopped as soon as a scan or an index would give it such a row, and leads the next rerun. Procedures and nodes are as before.

**Test.** `ContendedUpdatesTest`, seen to fail without the fix. The original case now passes.

**Cost.** Bodies that scan each other's rows go one at a time. Eight threads on one row made 1,000 and 1,800 updates a second, against 5,400 and 8,800, on a crowded machine. That includes the cost of [another fix](embedded-update-never-returns.md).
