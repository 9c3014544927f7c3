# The runbook's renewal of the authority left every retired payment behind

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at f571b86.

**How it showed.** A backup was restored after a plain `init`, as the runbook said. Nothing mentioned retired rows, and no statement or export ever had them again.

**Cause.** They are in the archive alone, encrypted under the cluster's ID. A plain `init` changes that ID, and was the only way to a new authority.

**Fix.** `init --from OLD --new-authority` keeps the ID and the archive. The restore of such a backup into a cluster with another ID is refused without `--without-retired`,
which an operator who has lost the old folder needs. Every restore says which rows are only in the archive, as a rehearsal beside another archive cannot read them either.

**Test.** `RestorationTest.retiredRowsAreLeftBehindOnlyOnRequest` and `SetUpIT.aNewAuthorityKeepsWhatTheArchiveNeeds`. The first was seen to fail without the refusal, and the second when a new authority brings a new ID.

**Cost.** Two options. The refusal comes only once the backup is loaded.
