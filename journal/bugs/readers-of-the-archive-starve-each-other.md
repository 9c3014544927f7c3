# Many readers of archived events got nothing at all

Kind: availability. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Banks resumed their events from cursors that only the archive had, which took 100 ms for each request. Six banks advanced by 3,000 to 5,000 transactions a second together. With 180, none moved, and each was told that its node had gone silent.

**Cause.** A feed sent nothing while its read was queued, so the client left after 4 s and queued anew. The abandoned reads still ran, oldest first. A reader that did get its turn took 1 MiB of a chunk of 8 MiB, and went to the back of the queue. By its next turn the others had pushed that chunk out of the cache of 64 MiB.

**Fix.**

- A feed that waits for the archive repeats its place every second. The page that is being made follows later.
- A queued read whose reader has gone fetches nothing.
- A read whose chunk is in memory runs on the threads that read the node's own log. So one turn at the archive takes a reader through a whole chunk.
- The limit of 30 s counts from the start of a read, or from the last time that the queue moved. It used to fail readers for the length of the queue.

In one run of the tester's script on four overloaded cores, 180 banks advanced by 9,000 transactions a second together, and six by 2,100. In the last 30 s, 146 of the 180 moved, and none got an error.

More threads were not tried: each holds several copies of a chunk, and they would push chunks out of the cache sooner. Nor does a read of the node's own log send heartbeats, since silence is what takes a client away from a hung disk.

**Test.** `FeedsTest.aFeedThatWaitsForTheArchiveRepeatsItsPlaceAndThenGoesOn` and `aQueuedReadOfTheArchiveIsDroppedOnceItsReaderHasGone`; `WholeLogTest.aReaderThatMustNotWaitGetsAChunkOnceAnotherHasFetchedIt`.

**Cost.** If the archive hangs for one node alone, a client leaves that node after up to a minute, and no longer after 4 s.
