# A COMMITTED read lacked the client's own write after `status` had said Committed

Kind: wrong answer. State: fixed.

**Found by** a model trying earlier testers' leads at a67a63e.

**How it showed.** The follower that took a `submit` lost its peers. `status` said Committed, and committed reads then went back
to the old value. At 9bd4e92 that case passes, as the client soon leaves such a follower, but the gap remained until the handle
had settled.

**Cause.** Only the handle and the write told `OwnWrites` of a commit.

**Fix.** `status`, `awaitFinal` and `lookUp` do too.

**Test.** `ReadsTest.aCommittedReadIncludesAWriteThatAStatusQuestionCalledCommitted`, seen to fail.

**Cost.** Committed reads also wait for any other ID that this client was told is Committed.
