# `compare` called a sound replica different if it never swept under 0.1.0

Kind: wrong answer. State: fixed.

**Found by** a model that tried to break the fixes.

**How it showed.** One of three nodes of 0.1.0 was down while the others first swept request IDs. After all were upgraded and had caught up, `compare` counted 3,523 keys on two and 3,986 on the third, and said "They DIFFER". All three answered resends safely.

**Cause.** `StateDigest` counted the request IDs of 0.1.0 only where the [floor](../request-floor.md) is zero, and each node has its own floor. The upgrade freezes it, so the difference does not pass.

**Fix.** A digest in parts, which is what `compare` asks for, never has those IDs.

**Second fix.** A whole digest still had them on a node that never swept. 0.1.0 gave that very digest for the version, and `FrozenFormatsIT` proved by it that the release's data opens whole. One hash cannot equal both
that one and the digest of a replica which has deleted the IDs. It takes a replica that was down from a cluster's first sweep until its upgrade.
So there are two hashes now. No digest has those IDs. A backup's hash has them, and `FrozenFormatsIT` compares that with the digest of 0.1.0.

**Rejected.** Leaving the IDs out only at versions after the upgrade. The earlier versions would still differ, and a backup's hash would stop being the digest in clusters that have no such replica.

**Tests.** `ForgottenPaymentsTest.aReplicaThatNeverSweptComparesEqualToOneThatDid`, seen to fail without the fix. `aReplicaThatNeverSweptHasTheSameWholeDigestAsOneThatDid` failed until the second fix. They load the states by hand, and do not run 0.1.0.

**Cost.** `compare` no longer covers those IDs in a cluster that never swept.
