# A rebooted node cannot complete a majority while a member is gone, so the cluster waits

Kind: crash or hang. State: an assumption.

**Since 0.3.0.** A [planned reboot](../planned-reboots.md) no longer waits. After a crash the wait stays, and is an [assumption](../../docs/assumptions.md). `status` names the member that is missing, and what `recover` would risk. See `RejoinTest.aRebootedNodeWaitsForAMemberThatIsGoneAndSaysWhatARecoveryRisks`. The rest of this page describes 0.2.0.

**Found by** the model that wrote the [rule for rejoining](../rejoin-rule.md), and seen in a trial of the manual.

**How it shows.** With three of seven nodes down, one more reboots. Or a majority reboots while one member is gone. Nothing commits until
a missing member returns or an operator runs `recover`.

**Why it stays.** The three that are down and the one that rebooted are a majority, and may alone hold a commit. If the fourth came back on an old
disk, that is one lost disk, which must lose nothing. The nodes that run see exactly the same whether its disk is old or sound, since a reboot
leaves nothing but the disk. So any rule that goes on in the sound case loses a commit in the other; the planted `roll-call-of-majority` is that rule, and
seeds catch it. Only a counter that a restore cannot set back, in hardware or on another system, would separate them. Waiting is the safe side.

**What does not help.** The [logbook](../logbook.md) outlives a reboot, but cannot vouch. It is late by up to 100 ms, and an image of the whole machine sets it back with the disk, which is still one lost disk.
Nor can the nodes that run vouch for the fourth. While they were cut off from it, it may have elected a leader with the three that are now down, and they would have seen nothing.

**A planned reboot** waits too. Two cures were reasoned about, and neither was built:

- A node that stops cleanly could tell its peers where its disk ends, and any majority could later confirm that disk. But three peers could confirm it once, and it could commit with them. If it then returned on an image of that stop, the other three would confirm it again. One old disk would lose commits.
- It could hand its witness to one peer, who gives it back only once. That is safe. But a plain restart would then depend on that peer, where today it depends on nobody.

**Test.** In 0.2.0 a case of `RejoinTest`, marked as a known issue, demanded that such a node complete a majority. That contradicts
`RejoinTest.aHolderWithARestoredDiskCannotEither` for as long as there is no such counter.
