# `recover` loses a commit that only the absent members hold

Kind: loss. State: fixed, but for an assumption.

**Since 0.3.0.** The answer of `recover` lists each proved commit that it gives up, with its holders, from the nodes' [floors](../floors.md). To go on without them is the operator's choice. The rest of this page describes 0.2.0.

**Found by** reasoning: the manual of 0.1.0 states it.

**Why no more is possible.** The members that are given up are a minority, so with sound disks a survivor holds every commit, and the roll call
copies it. A commit is lost only if the absent, empty and old disks together are a majority. Then no disk in reach has it. The choice
is between waiting, which the cluster does by itself, and going on without it, which is what the operator asks for. An
[old disk](old-disks-on-a-majority.md) cannot be told from one that was behind.

**What was done.** `recover` [gives up only whom the operator leaves out](recover-gives-up-a-named-node.md). Its answer now says when the
absent, empty and damaged disks are a majority, so that the last commits may be lost. Since 0.2.0 such an ID answers `LOST`, never Invalid.

**Tests.** `RecoverTest.givingTheHolderUpSaysThatCommitsMayBeLost` and `LostDisksTest.anOperatorCanAcceptTheLossAndWhatOneDiskKeptSurvives`.

**Cost.** None.
