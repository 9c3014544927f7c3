# `recover` commits a write that had been called Invalid, if only its old leader's disk is left

Kind: wrong answer. State: fixed, but for an assumption.

**Since 0.3.0.** A head of the later term tells the two runs apart, so `recover` drops the entries that one of its [floors](../floors.md) refutes. With no head it keeps them, and lists them as in doubt; that case is an [assumption](../../docs/guarantees.md#assumptions). `LossyRecoverTest` asserts both. The rest of this page describes 0.2.0.

**Found by** a model testing the core on real nodes at b58e6aa.

**How it shows.** A write is Pending on a alone, and a stops. b and c elect a leader, call the write Invalid, and lose their disks. After `recover`
from a, it is Committed.

**Why it stays.** Let the write instead reach b, which is elected and commits it. a's disk is the same in both runs, and no other is left. Dropping the tail
loses a Committed write that the operator rightly vouched for, and keeping it brings an Invalid one back. Confirmed data goes first. It takes the loss of a
majority of disks.

**What was tried.** Having a recovery cut each log back to its watermark. The known issue's test then passes, and its twin,
`aCommitSurvivesThoughTheDiskThatIsLeftKnewItOnlyAsPending`, loses a Committed write. Nor can Invalid wait until the old leader has heard of it: with that node dead, no ID would become final.

**What was done.** In that case the answer of `recover` says that the last Invalid writes may return.

**Test.** `LossyRecoverTest.anInvalidWriteStaysGoneThoughTheDiskThatIsLeftHoldsIt`, marked as a known issue.
