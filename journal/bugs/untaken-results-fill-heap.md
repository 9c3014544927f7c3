# Results that a member did not take filled the heap

Kind: crash or hang. State: fixed.

**Found by** a model reviewing the write path at a67a63e, on a real node. 0.2.0 still had it.

**How it showed.** A member sent 500 calls with results of 60 KB on each of 40 sessions, and read no reply. At the 11th session another bank was refused, and at the 34th the node
ran out of memory.

**Cause.** Untaken replies were counted, but past its share an identity's writes ran all the same. Nor was a result counted between its ID and its commit, or on the way to the
connection's thread.

**Fix.** An identity that is past its share of untaken replies starts no write. Its writes wait in its own queue, and get `OVERLOADED` after 8 s. Results that wait for their commit
share 32 MiB.

**Test.** `InflightProposalsTest.aBankThatTakesNoRepliesStartsNoWrite` and `resultsThatWaitForTheirCommitAreBounded`. Both were seen to fail without the fix.

**Cost.** One identity has at most about 256 results of the largest size waiting for their commit. Its stalled sessions hold up its sound ones.
