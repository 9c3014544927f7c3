# A second `recover` issued the IDs of the first again, so a lost write was reported Committed

Kind: wrong answer. State: fixed.

**Found by** a model testing the core on real nodes at b58e6aa.

**How it showed.** a and b were recovered without c, committed, and lost their disks. A recovery from c went on in the same term.

**Cause.** The new term was the highest on the remaining disks plus 1,000.

**Fix.** It is also at least a tenth of the milliseconds since the history was last restored, or since 1970, counted from that restore's term. So a later
recovery has the higher term, and the earlier one's IDs answer `LOST`.

**Test.** `LossyRecoverTest.aSecondRecoveryFromADiskThatMissedTheFirstIssuesNoneOfItsIds`, which failed before the fix.

**Cost.** Terms have twelve digits after a recovery. A restored cluster's recovery can pass the number of a standby folder that was made in the first tenth of
its life; `restore` then asks for a new folder.

**Ruled out.** Whole milliseconds, as a [restore](restores-share-their-ids.md) uses, would pass every standby folder. A random jump gives no order.

**What is left.** Only the clock orders two recoveries that know nothing of each other. Each further node may add its 1,000 terms, so they must be ten
seconds apart for each node.
