# Pointing `url` at a new archive put every retired payment out of reach

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools on a real node at e81c006.

**How it showed.** The archive was ahead by five payments, and the operator gave them up as the manual said. `status` and `archive sync` were content, but `ledger statement` was `TOO_OLD`.
Dropping the old archive would have lost all retired payments. Copying all its objects, as the manual said elsewhere, stopped the cluster again in one run of three.

**Cause.** Retired rows are in the old archive alone, and the manual's row did not say so. Nothing but `archive check` looks for rows that have already retired.

**First fix.** The manual said which chunks to copy. `status` and `sync` still named no problem.

**Fix.** A changed `url` [begins no archive](../archive-identity.md). `archive move` does, and makes the identity only after it has copied the retired rows. The leader also looks for the chunks of retired rows, and `status` names a hole among them.

**Why that raises no false alarm.** A `retention` that was lengthened leaves the same hole on purpose. So the retention, and `move --lost`, record what they give up.

**Test.** `ArchiveMoveTest`, `UnbrokenLogTest.retiredRowsThatTheArchiveLacksAreNamedAsAProblem` and `retiredRowsThatAreArchivedOrWereGivenUpAreNoProblem`.
