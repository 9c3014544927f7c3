# The retention deleted nothing from before a restore

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools, as a lead at f571b86, and shown by another at eca52f2.

**How it showed.** Six retentions after a restore, all the chunks and copies of the old incarnation were still there.

**Cause.** Each incarnation pruned only its own folder.

**Fix.** Once an incarnation has a whole copy from before the retention, it deletes the earlier ones, provided that none of them has archived a transaction since that copy.
So a rehearsal beside a cluster that goes on deletes nothing of it, nor of what that was restored from.

**What is left.** They go all at once, so their oldest log lasts about twice the retention. A node still deletes only its own pieces, so those of a former writer stay until it writes again.

**Test.** `ArchiveRetentionTest.whatCameBeforeARestoreIsDeletedOnceItIsTooOld` and `butNotByARehearsalBesideAClusterThatGoesOn`.

**Cost.** A rehearsal that shares the archive applies its retention to a cluster that has been stopped for that long. The manual tells to give it another archive.
