# Pointing `url` at a new archive put every retired payment out of reach

Kind: promise. State: partly fixed.

**Found by** a model testing the operator's tools on a real node at e81c006.

**How it showed.** The archive was ahead by five payments, and the operator gave them up as the manual said. `status` and `archive sync` were content, but `ledger statement` was `TOO_OLD`.
Dropping the old archive would have lost all retired payments. Copying all its objects, as the manual said elsewhere, stopped the cluster again in one run of three.

**Cause.** Retired rows are in the old archive alone, and the manual's row did not say so. Nothing but `archive check` looks for rows that have already retired.

**Fix.** The manual says to keep the old archive, and which chunks to copy: those that begin within what has retired. They cannot be ahead, as they were read back before the transaction that retired them.
With that step added to the tester's script, the statement was whole, also after a restart, and `archive check` passed (one run, one node, a folder).

**What stays.** `status` and `sync` name no problem. `UnbrokenLogTest.butItNamesTheHoleAsAProblem` is expected to fail.

**Weighed, and not tried.** The survey could look for the first and last retired chunks. But a `retention` that was lengthened leaves the same hole on purpose, and the alarm would then stand for good, in the one line that other problems need.
