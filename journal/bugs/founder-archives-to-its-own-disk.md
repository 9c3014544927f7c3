# A founder whose share was not mounted archived to its own disk, and `archive sync` vouched for that

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at eca52f2, from an earlier lead.

**How it showed.** `status` was content, and `sync` through that node said that the archive held everything. A restore from the share lacked the last 21 transactions.

**Cause.** An empty mount point looks like a new folder, and one node could begin an archive.

**Fix.** At first a majority had to reach a new archive. Now [one founder begins it, once](../archive-identity.md#the-identity), and any other node without the mount takes it to be down.
If that founder lacks the mount, the others keep their logs and say why, and nothing retires or passes `sync`.

A cluster of one has nobody to compare with, and [looks at its disks](lone-voter-archives-to-its-own-disk.md). Making the operator create the folder would not help, as the same empty mount point takes a `mkdir` too.

**Test.** `ArchiveAccessTest.onlyTheFounderWithThePermitBeginsAnArchiveAndOnlyOnce` and `UnbrokenLogTest.nothingRetiresToAPlaceThatOnlyTheLeaderOfSeveralHasReached`.
