# `recover` commits a write that had been called Invalid, if only its old leader's disk is left

Kind: wrong answer. State: open where no head is in reach.

**Since 0.3.0.** A head of the later term tells the two runs apart, so `recover` drops the entries that one of its [floors](../floors.md) refutes. With no head it keeps them, and lists them as in doubt; that case is an [assumption](../../docs/known-issues.md#assumptions). `LossyRecoverTest` asserts both.

**A head cannot always tell.** In disaster seed 186 at `23870f78`, term 3 undid 2.24 to 2.28. Then the disks went back, and elected a second leader of term 3, which appended 3.29 after them. The first term 3's head stopped it 35 ms later.
Had it committed 3.29 in that time and then lost power, every disk would be the same. So `recover` keeps those entries and lists them as in doubt. The simulator called that a violation, and now allows it only where the log goes on in the head's term or a later one.
Receipts seed 3085 at `f26e4035` was a plain false alarm: a rival branch had committed well past the start of the head's term, and the check took that branch's tail for undone entries. It now judges only the entry in whose place the term began.

The rest of this page describes 0.2.0.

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

## Looked at again for 0.4.0

Answering "in doubt" for the kept entries would change the word and leave their rows in force. Letting the operator drop them moves the same guess to
somebody who knows no more. `LossyRecoverTest.andAlsoIfNoHeadShowsThat` is the known issue.
