# `compare` calls a sound replica different if it never swept under 0.1.0

Kind: wrong answer. State: open.

**Found by** a model that tried to break the fixes.

**How it showed.** One of three nodes of 0.1.0 was down while the others first swept request IDs. After all were upgraded and had caught up, `compare` counted 3,523 keys on two and 3,986 on the third, and said "They DIFFER". All three answered resends safely.

**Cause.** `StateDigest` counts the request IDs of 0.1.0 only where the [floor](../request-floor.md) is zero, and each node has its own floor. The upgrade freezes it, so the difference does not pass.

**Fix left to try.** Leave those IDs out of every digest.

**Test.** `ForgottenPaymentsTest.aReplicaThatNeverSweptHasTheDigestOfOneThatDid`, a known issue. It loads the states by hand, and does not run 0.1.0.
