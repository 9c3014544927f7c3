# After `recover`, a write that had been Committed was called Invalid, and not lost

Kind: wrong answer. State: fixed.

**Found by** a model testing the core on real nodes at b58e6aa.

**How it showed.** A write was Pending on a's disk alone. c won an election, synced its first entry, and stopped. a and b committed the write,
and lost their disks. After `recover` from c, every node called it Invalid.

**Cause.** An ID was lost only if the very next term in the log followed a gap. c's term stood between, and was taken as proof that the write had been
undone, though it had never committed anything.

**Fix.** The entry that marks a recovery names the term of the latest commit that its leader knows of, and the gap reaches back to that.

**Tests.** `LossyRecoverTest.aCommitIsLostAndNotInvalidThoughTheDiskThatIsLeftEndsInALaterTerm`, which failed before the fix,
`anIdThatTheDiskKnowsToBeInvalidStaysSo`, and `LostIdsTest`.

**Cost.** The entry holds 8 bytes, and a term history with such a gap 4 more for each term. An ID that was undone just before the recovery may answer
`LOST` where it had been Invalid.

**Ruled out.** Cutting the doubtful terms off would lose their entries where they had been committed.
