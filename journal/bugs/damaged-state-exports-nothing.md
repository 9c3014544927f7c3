# The runbook for a damaged state advised an export, which cannot work

Kind: broken promise. State: fixed.

**Found by** an independent tester (a model), on a real node.

**How it showed.** Before a lossy restore, the runbook said to export the tables that can still be read. With one damaged value in a plain table, `export` failed and wrote nothing, although `scan` read the payments.

**Cause.** An export is every table, which a node reads again and signs. The runbook named the wrong command.

**Fix.** The runbook gives the `scan` that saves one whole table. No code has changed.

**Ruled out.** Letting the export pass over a bad table. In the tester's case it failed before its first table. Plain tables are listed by reading the first row of each, so damage there leaves no list to go on with.

**Test.** `ArchiveRepairIT.withoutAnArchiveAStateThatStillOpensTakesNoWritesAndCallsNoLostRowAbsent` runs that scan beside a damaged table.

**Cost.** Such a file is not signed.
