# A hold's new row kept nodes of 0.3.0 from checking the archive

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** While an upgraded node led, a batch placed and captured a hold. On a node of 0.3.0, `archive check` then stopped with "there is no table l.ho-passing", and an export lacked that row.

**Cause.** [That row](batch-hides-a-hold.md) was written while the cluster could still go back.

**Fix.** It is written only once the cluster has committed this release's protocol (`Transaction.isOnlyRelease`).

**Test.** `BatchTest.aHoldThatABatchPlacesAndEndsIsRecordedOnlyOnceEveryNodeCanReadThat`.

**Cost.** Until the upgrade is finished, such a hold gives no `hold` event, as in 0.3.0.
