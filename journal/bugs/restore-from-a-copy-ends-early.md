# A take-over from a copy that lagged gave up payments which the archive had

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** `restore --take-over` from a copy of the archive exited with 0, and twenty archived payments were `LOST`. The command had read the real archive, and had taken it over.

**Cause.** The copy's end was compared only with the notes in the cluster's folder. The real archive was opened for its revocations and its succession, but not for its end.

**Fix.** A restore to the end compares that end with the old cluster's own archive, after any recoveries there. A take-over refuses if that archive goes further. A rehearsal only warns, since a copy always lags while the cluster runs.

**A first try.** It asked for the end of the incarnation that had the archive last. After a take-over that was abandoned, that one has no log, so all incarnations count now.

**What a second tester (a model) found in it.**

- If the real archive had another URL at the standby site, it was only the new cluster's own, and was not compared. Now every place that the restore reads is.
- With `--to`, a copy from before a recovery brought back what had been given up. The other places are now asked about the restore's last ID. For a time, that is the copy's end, so such a copy is refused even if the time lies before the cut.
- An old archive that could be listed but not read blocked a take-over from its mirror. `--old-archive-lost` now covers that.

**Tests.** `RestoreFromCopyIT`, seen to fail without the first fix and without the comparison of the own archive. Its step for an unreadable archive was not run without its fix.
`RecoveredArchiveTest.theArchiveTellsARestoreFromACopyWhatWasGivenUp` covers the question about a recovery, but no test shows that the command asks it. All four of the testers' cases hold on real nodes.

**Cost.** One more listing and one more chunk are read for each incarnation.
