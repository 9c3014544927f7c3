# A head could not show a fork within one term once the log was trimmed

Kind: loss. State: fixed while some node in reach has trimmed that log itself, and open otherwise.

**Found by** a model that read the limits of [signed heads](../signed-heads.md). The simulator shows it.

**How it showed.** A leader and a majority are resumed with their memory and their clocks, so they go on in the same term, and issue the same IDs. Once the log there was trimmed, a head of the lost side passed.

**Cause.** Only the hash after each term's first entry outlived the log, and both sides share that.

**Fix.** Before the log trims a segment, `TrimmedHashes` keeps 4 bytes of the running hash after each entry. A head of a trimmed entry is compared with those. Heads, messages and clients are unchanged.

| Option, by reasoning | Why not |
| --- | --- |
| One hash a second, with the last of them in each head | It misses a head of the first second after the fork, and clients of 0.3.0 would drop the new field |
| The same mark in half of the running hash | It changes the hash, and misses the same heads |
| Reading the archive | A cluster with an archive notices the loss by that already |

Passing no such head was tried at 5faa5be8, and 10 of 40 sound seeds then told a client of a loss that had not happened. So a block that is missing or damaged lets a head pass, as before.

**A fault of the first version.** It read the log before it looked for hashes. Seed 2125 met a node whose checkpoint had not yet replaced an undone entry on its disk, and a true head stopped the cluster. `OldHeadsTest` now has that story.

**Tests.** `ReissuedIdsTest.aForkWithinATermIsSeenThoughTheLogIsTrimmed` was the known issue. `aClusterThatWasResumedWholeStopsAtALostHeadAfterATrimAndAReboot` has two real sides, and `TrimmedHashesTest` has the files.

**Cost.** Each entry takes 4.3 bytes, which is 740 MB a day at the highest rate of 2,000 entries a second. The oldest go once they take a sixteenth of the free disk. Each segment is read once more before it is trimmed.

## A rebuilt node asks its peers

A node has no hashes of entries that it skipped with a copy of the state, or whose file had to go. It passed such a head, and its client then forgot that head before it met a node that knew better.

**Fix.** It now asks all members, and takes the first answer that is not "unknown". The question names the asker's own head, and a peer answers only if its log contains that. So the hashes of another side of a fork cannot stop a sound cluster.
If no peer can tell within 1 s, the head passes. Refusing it would let one member that is down shut an idle client out.

**Tests.** `ReissuedIdsTest.aForkWithinATermIsSeenByANodeThatHasSinceBeenRebuilt` was the known issue, and the two tests after it have the silent peer and the other side. `StateTransferIT.anEmptyReplacementCatchesUpFromACheckpointWhileWritesGoOn` has real nodes.

**Cost.** Such a head waits for a round trip, or for 1 s if no peer knows and one is down. The peers have a new topic, which is used once the upgrade from 0.3.0 is finished.

## What is left

The head still passes if every node that has the hash is down, busy or replaced. `ReissuedIdsTest.andAlsoOnceEveryNodeHasBeenRebuilt` is the known issue.
One fix is left untried: to send the hashes with the state. It would cover replaced nodes, but not those that had no room.

No rule with a bounded disk can be complete. Any one of n entries may be the first that differs, and its head may be the only one left, so a node must be able to tell each from another, which takes bits in proportion to n.
