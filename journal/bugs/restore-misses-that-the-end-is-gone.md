# A restore to the archive's end stopped short in silence if the last chunks were missing

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools, by reading, at 13a4228.

**How it showed.** In the test below. A chunk that is missing in the middle leaves a hole, at which a restore stops. One at the end leaves none, so the restore succeeded without its commits.

**Cause.** The end was taken from the chunks' names alone, though the second node's receipt says how far it has read.

**Fix.** A restore to the end, or to a time beyond the last chunk, refuses if the receipt goes further. It names the ID that can be reached.

**What it cannot see.** Chunks that no second node had read, as in a cluster of one, or whose receipt is gone too. Nothing in the archive then differs from one whose cluster stopped earlier. The restore prints the ID that it reached.

**Test.** `MissingEndTest`, seen to fail without the fix.

**Cost.** None.
