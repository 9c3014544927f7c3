# After a fork and a recovery, a follower never caught up

Kind: hang. State: fixed.

**Found by** the simulator, with `--disasters --seed 366` at the parent of 7bbf46c8.

**How it showed.** A follower had committed 1.4 and held 1.5, which a peer's head proved Committed. A recovery chose the other side of the fork. The follower never aligned to the leader's anchor, 1.4, and said for ever that a recovery was about to end the fork.

**Cause.** A node keeps an entry that a head proves, so that both sides of a fork stay on disk. Its roll call saw that it was on the losing side, and asked for an empty data folder. As a follower it judged by its watermark alone, which showed no conflict, so the advice vanished within half a second.

**A wrong guess.** The first reading blamed the protection of the entry. Lifting that would have ended the hang by deleting what may be the last copy of a Committed write.

**Fix.** The roll call and the follower ask one rule, `Floors.isOnLosingSideOf`. The node stops as given up, like a node that had committed the entry.

**Test.** `LosingSideTest`, which failed without the fix. The seed passes at that commit with the fix applied.

**Cost.** None.
