# `recover` gave up a proved commit unasked, though its holder was only down

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Two nodes of three ran on old copies of their data folders. The third held a later commit, and was down. `recover` gave that commit up without `--give-up`.

**Cause.** Whoever has lost a majority of the disks expects to lose their last commits, and so need not name them. That rule also covered a voter that was merely silent, and the manual did not state it.

**Fix.** If a voter is silent and no intact disk answers, each missing commit must be named. The manual now says when it need not be, as in a failover to a standby.

**Test.** `LossyRecoverTest.aCommitMustBeNamedIfTheOnlyDiskThatMayBeIntactIsMerelySilent` failed without the fix.

**Cost.** Such a recovery takes a second command.
