# A rehearsal began an archive in production's emptied place

Kind: promise. State: fixed.

**Found by** reading, when [the archive's identity](../archive-identity.md) was built.

**How it showed.** Production's bucket had been emptied, or its folder was not mounted. A restore without `--take-over` then recorded a take-over there. Production stopped when it read that, and `archive move --lost` refused the place.

**Cause.** The restore took any empty place for the rehearsal's own. Release 0.2.0's manual gives a rehearsal one with `init --archive`, so simply never beginning an archive would have broken that.

**Fix.** `init --from` leaves the parent's URL beside each node's configuration. Without `--take-over`, a restore begins an archive only where that note shows another place. Two URLs that name one bucket under different names cannot be told apart.

**Test.** `ArchiveOwnerIT.aRestoreNoticesALostEndAndARehearsalLeavesAnEmptiedPlaceEmpty`.
