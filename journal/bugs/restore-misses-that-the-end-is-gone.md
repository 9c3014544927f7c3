# A restore to the archive's end stopped short in silence if the last chunks were missing

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools, by reading, at 13a4228.

**How it showed.** In the test below. A chunk that is missing in the middle leaves a hole, at which a restore stops. One at the end leaves none, so the restore succeeded without its commits.

**Cause.** The end was taken from the chunks' names alone, though the second node's receipt says how far it has read.

**Fix.** A restore to the end, or to a time beyond the last chunk, refuses if the receipt goes further. It names the ID that can be reached.

**What that left,** as a model testing the fix at 0b9e599 found. A restore to a time fell to the incarnation before one whose whole log was missing, and brought back a write that had been given up. A cluster of one has no receipt, and stopped short beside a later copy of the state. By reading, a damaged receipt counted as none.

**Second fix.** A copy of the state is proof as a receipt is. An incarnation with proof and no log stops a restore to any time since it was restored. A damaged receipt stops a restore to the end, which names the ID to give, and `sync` replaces it.

**Third fix.** A cluster of one had no receipt, and [a write-once bucket kept a stale one](write-once-bucket-hides-a-missing-end.md). A head for each chunk, which the writer stores too, has replaced it.

**Test.** `MissingEndTest`, seen to fail without the fix.

**Cost.** After damage to the receipt alone, the operator must give the ID.
