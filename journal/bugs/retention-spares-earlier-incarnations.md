# The retention deleted nothing from before a restore

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools, as a lead at f571b86, and shown by another at eca52f2.

**How it showed.** Six retentions after a restore, all the chunks and copies of the old incarnation were still there.

**Cause.** Each incarnation prunes only its own folder.

**Failed try,** at 511892d. An incarnation deleted the earlier ones once none of them had archived a transaction for a whole retention. A model that tried to break it made a rehearsal on the archive of a cluster that was running but quiet,
and had no retention of its own. The rehearsal deleted that cluster's whole archive, and its retired payments with it. The time of the last transaction is no sign of life.
That is worse than wasted space, so the deletion was taken out before any release had it.

**Not tried.** Each incarnation could keep an object with its own retention and a heartbeat. A cluster that is stopped would still look dead.

**Fix.** Only an operator knows that an incarnation is gone for good, and a [take-over](../archive-identity.md#take-overs) says so. The successor deletes its parents' objects once it has a whole copy of its own state that is older than the retention.

**Tests.** `ArchiveRetentionTest.whatCameBeforeATakeOverIsDeletedOnceItIsTooOld` and `withoutATakeOverNothingOfAQuietParentIsDeleted`.
