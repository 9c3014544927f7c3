# A move kept the side of a fork that had been given up

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Machines that were set back issued archived IDs again. After `recover --give-up` and `archive move`, the cluster archived nothing in the new place, and a restore from there gave the writes that were given up.

**Cause.** The move asked the cluster for the status of each chunk's last ID, and an ID that both sides issued is Committed.

**Fix.** A move no longer judges anything, and copies all. The recovery's [part of the archive of its own](../recoveries-in-the-archive.md) begins after the last chunk whose hash is in the nodes' logs, and the earlier part counts only up to there.

**Test.** `RecoveredArchiveTest.anIdThatBothSidesIssuedRestoresTheSideThatWasKept` and `ArchiveMoveTest.theNewPlaceFollowsTheHistoryThatARecoveryKept`.
