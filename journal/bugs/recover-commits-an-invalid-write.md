# `recover` commits a write that had been called Invalid, if only its old leader's disk is left

Kind: wrong answer. State: open where no head is in reach.

**Found by** a model testing the core on real nodes at b58e6aa.

**How it shows.** A write is Pending on a alone, and a stops. b and c elect a leader, call the write Invalid, and lose their disks. After `recover` from a, it is Committed.

**What is fixed.** Since 0.3.0, `recover` drops the entries that one of its [floors](../floors.md) refutes. Any head of the later term does that, from a client, a logbook or the archive. With no such head it keeps them, and lists them as in doubt.

## Why no fix is possible

Let a die while the write is on its way. If the message arrives, b and c commit the write. If it is lost, they call it Invalid. Then both lose their disks.
`LossyRecoverTest.theDiskThatIsLeftHasTheSameBytesWhetherItsLastWriteBecameCommittedOrInvalid` makes both runs, and finds a's log equal byte for byte.

So a recovery does the same in both. If it keeps the write, an Invalid one returns in the second run. If it drops it, a Committed one is lost in the first, although the operator rightly vouched that a holds every commit. If it refuses, no busy cluster can ever be recovered, since its best disk always ends in such writes.

The runs would differ only if a final status waited for a's own disk to record it. Then one dead node would keep IDs from becoming final.

Of the two harms, the project takes the one that can be mended. A payment that has returned is listed, shows in statements and can be paid back. One that is dropped is gone.

## What was tried

| Commit | The try | Why it failed |
| --- | --- | --- |
| d27bed18 | Keep the entries, and answer a poll of their IDs with the error "in doubt" | The status no longer moved back, but the Invalid payment was in the balances. Feeds and receipts must show it too, or they would not add up, and a resend must be told that it has paid. Each sound commit in that range lost its final status for ever |
| 0969f9a2 | Drop all that follows the watermark | The known issue's test passed, and `aCommitSurvivesThoughTheDiskThatIsLeftKnewItOnlyAsPending` lost a Committed write |

The commit after each took it out again.

## A head cannot always tell

In disaster seed 186 at `23870f78`, term 3 undid 2.24 to 2.28. Then the disks went back, and elected a second leader of term 3, which appended 3.29 after them. The first term 3's head stopped it 35 ms later.
Had its side committed those entries and then lost their disks, the disk that is left would be the same. So `recover` keeps them. The simulator allows that only where the log goes on in the head's term or a later one, and only if `recover` listed the entry as in doubt.
`anUndoneWriteThatARivalLeaderTookOverIsListedAsInDoubt` tells the story with both endings.

Receipts seed 3085 at a commit just before `5de3179a` was a plain false alarm: a rival branch had committed well past the start of the head's term, and the check took that branch's tail for undone entries. It now judges only the entry in whose place the term began.

**Test.** `LossyRecoverTest.andAlsoIfNoHeadShowsThat` is expected to fail.
