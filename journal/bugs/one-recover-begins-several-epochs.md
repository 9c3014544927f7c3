# One `recover` began several epochs

Kind: broken promise. State: fixed.

**Found by** `SetBackClusterIT`, which once had two notices of a break, 1,001 terms apart. The test and the manual were then changed to allow it.

**How it showed.** Clients got several notices for one recovery, and a pinned receipt policy had several breaks to follow. Nothing was lost.

**Cause.** Each node added its own jump to the highest term that it had heard of. One that ended its roll call after the others' election so jumped past their leader, and the next leader owed another break.

**Fix.** The nodes [share one jump](../one-jump-for-a-recovery.md).

**Test.** `OneEpochTest` orders the last node at 41 different moments, and repeats the command. Without the fix it counted more than one break. `SetBackClusterIT` again requires exactly one notice.

**Cost.** A report between nodes has two more fields, which release 0.5.0 ignores. A node of 0.5.0 in the recovery still adds its own jump.
