# A take-over hid the earlier life of a cluster that 0.2.0 had restored

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes at d4b21cb0.

**How it showed.** Such a cluster was upgraded, wrote, and then ran `archive take-over` or `archive move`. A restore to a time before that went to the cluster's parent, and so lacked its writes.

**Cause.** Both commands recorded the present as the moment of the take-over, and a restore takes a cluster for a rehearsal until then. But this one had been archiving all along.

**Fix.** A cluster that has already archived in that place records no moment. A restore then counts it from its own restore on, and asks for `--incarnation` if the parent was running too.

**The same mistake elsewhere.** Without a record, the cluster's last term stood for the time of its restore. Any jump of the term makes that too late, so the restore's own mark is read.

**Tests.** `AbandonedRestoreTest.aTimeBeforeALateTakeOverCountsInTheSuccessorIfThatWasArchivingAllAlong` and `aLateTermDoesNotMakeAClusterSeemYounger` failed without the fix.

**Cost.** One more listing at a take-over.
