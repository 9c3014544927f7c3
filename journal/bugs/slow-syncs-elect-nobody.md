# With syncs of 60 ms, a majority that could commit never elected a leader

Kind: crash or hang. State: fixed.

**Found by** a model testing the replication core at a67a63e. It still showed at 9bd4e92.

**How it showed.** After the leader's death or a hand-over, the term rose three times a second for as long as the disks stayed slow.

**Cause.** A poll had 300 ms, and later votes were dropped. Up to eight syncs in a row had to fit: candidate and voter each wrote the
term and then the vote, at two syncs each.

**Fix.** The candidate's own syncs no longer count against the poll, and a vote counts for as long as its term lasts. The term does not rise
meanwhile, because a voter that is still syncing grants no pre-vote. So the election takes as long as the disks do, with no bound to outgrow. Votes that are queued in
a row are also written once, which halves the syncs. A back-off was considered instead; it would have slowed every split vote on quick disks.

**Tests.** `ElectionTest.aBareMajorityWhoseSyncsOutlastAPollElectsALeader` and `aHandOverOnSlowDisksReachesItsSuccessor`, which failed before the fix.

**Cost.** None known.
