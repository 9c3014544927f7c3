# A take-over from a copy that lagged gave up payments which the archive had

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** `restore --take-over` from a copy of the archive exited with 0, and twenty archived payments were `LOST`. The command had read the real archive, and had taken it over.

**Cause.** The copy's end was compared only with the notes in the cluster's folder. The real archive was opened for its revocations and its succession, but not for its end.

**Fix.** A restore to the end compares that end with the old cluster's own archive, after any recoveries there. A take-over refuses if that archive goes further. A rehearsal only warns, since a copy always lags while the cluster runs.

**A first try.** It asked for the end of the incarnation that had the archive last. After a take-over that was abandoned, that one has no log, so all incarnations count now.

**Test.** `RestoreFromCopyIT`, seen to fail without the fix. The tester's case holds.

**Cost.** One more listing and one more chunk are read for each incarnation.
