# A repeated failover did not revoke a voter that had already left the log

Kind: security. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** `failover` was killed just after an old voter had left the log. The repeat succeeded, but that voter's certificate was never revoked, and `init --from` made it a voter again. Killed just after a promotion, it left the new voter marked as a non-voter in the folder.

**Cause.** Each step changes the log first and the folder afterwards. The repeat took what remained to do from the log alone.

**Fix.** It also removes each of the folder's voters outside the region that the log no longer lists, and notes in the folder that the region's voters vote.

**Test.** `FailoverIT.aRepeatFinishesWhatOnlyTheLogHasOfTheFirstRun`, which failed before. It also shows that another region's non-voter stays.

**Cost.** None.
