# A chunk that was known to be missing was not written again before the log was trimmed

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at eca52f2.

**How it showed.** `status` said within 11 s that an object was gone, while the node's log had it. Later writes trimmed that log, and no restore could reach those IDs.

**Cause.** The check that found the hole only asked for a new copy of the state. Only the rereading wrote chunks again, and it takes one chunk a step, however small.

**Fix.** The check steps back to the hole, so the log is kept and the chunk is written at once.

**What is left.** A chunk from before the newest copy, or a damaged one, is still found only by the rereading. The manual now gives its rate in chunks too. More of them in a step would cost a bucket's requests without end.

**Test.** `ArchiveTest.aHoleThatTheWriterHasFoundKeepsItsLogFromBeingTrimmed`, which failed before.

**Cost.** The node reads the chunks after the hole again.
