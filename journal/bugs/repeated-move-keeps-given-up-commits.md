# A repeated or leaderless move kept commits that had been given up

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0 with a bucket.

**How it showed.** After a lossy recovery, a move was run that the disaster had interrupted, or was run while nobody led. A restore from the new place had all 20 writes that were given up, and none of the 30 later ones.

**Cause.** The move left given-up commits out only of what it copied in that run, and only if a leader could say which they were.

**Fix.** The archive itself now records each recovery, and a move [copies all of it](../moves.md). It reads the old place's records at its end, so that one made during the copying comes along.

**Test.** `ArchiveMoveTest.aMoveThatADisasterInterruptedFollowsTheRecovery` and `aRecordThatIsMadeDuringAMoveComesAlong`.

**Cost.** The given-up chunks take space in the new place too.
