# A client that had seen a write Committed was told that it was Invalid

Kind: wrong answer. State: fixed.

**Found by** playing [the resumed snapshot](resumed-snapshot-votes.md) on three real nodes of 0.2.0, with copies of the files for the snapshot.

**How it showed.** 3.24 committed on a and c, while b was down. Then a died, and c was set back, witness and all. b and c elected a leader, and the
Java client that had just reported 3.24 Committed passed on "Invalid". When a returned, `status` exited with 0 and advised emptying its folder, which had the only copy of the write.
That happened in two runs of two.

**Cause.** Only the client and the dead node knew of the commit. Nobody asked the client, and a node that disagreed with a leader guessed that a recovery had given it up.

**Fix.** Clients keep [signed heads](../signed-heads.md) and show them. If one arrives before b and c elect, they wait for a, and the write comes back. If it arrives later, all nodes stop,
the client gets `LOST`, and `status` exits with 6 and names the holder. The client also turns any "Invalid" for an ID that its heads cover into `LOST`, since the question may have reached the node before the head did.

**Missed at first.** That last check covered replies, but not the final statuses that a session pushes for Pending writes.

**Tests.** `SetBackClusterIT.aResumedSnapshotAndALaggardWaitForTheHolderAndTheWriteComesBack`, `CarryingHeadsTest.anIdThatWasCommittedIsLostAndNeverInvalid` and
`CarryingHeadsTest.aPendingWriteThatALaterCommitCoversIsLostAndNeverInvalid`.
