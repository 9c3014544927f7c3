# With a majority of disks emptied, the cluster took writes again and called a Committed payment Invalid

Kind: loss. State: fixed.

**Found by** a model testing a67a63e.

**Cause.** A roll call assumed that only a minority had lost data, and could not tell an emptied disk from a new one.

**Fix.** Version 0.2.0 had mended it: [a disk remembers whether it is intact](../lost-disks.md), and the cluster waits and names the disks.

**Tests.** `LostDisksTest.withEmptyDisksOnAMajorityItWaitsAndSaysWhy` has two of three, four of seven and all. `LostMajorityIT` has
two and three of three on real nodes. Both were run again, and pass.

**Cost.** None now.
