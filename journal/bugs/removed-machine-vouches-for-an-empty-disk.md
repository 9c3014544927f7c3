# A lone voter with an empty disk went on from a removed machine's old log

Kind: loss. State: partly fixed.

**Found by** a model that read the code, as a lead. The simulator shows it, and so did a model testing the operator's tools on real nodes at f571b86.

**How it showed.** Of the voters a and b, b is removed and left running. a commits alone, loses its disk, and starts with a `node.toml` that still lists b. It copies b's log, and the two go on without those commits.

**Cause.** A removal commits without the removed node, whose log so lists it for good. By that list one disk of two was lost, which is no majority. Any even number of voters has the same gap.

**Fix.** The leader tells a node once its removal is committed, and so does every later answer to its hellos. That node keeps, in its vote file, a commit that it lacks.
A roll call goes on from no log that lacks a commit which any answer knows of, in that way or from a [logbook](../logbook.md).

**What stays open, and why.** It still happens if b was cut off in the moment of its removal, is not stopped, and a's whole machine is replaced by one with the old `node.toml`. The two are then in the same state as
when a cluster of two loses one machine, which rejoins by itself. Waiting whenever half of the disks are lost would close it, and would also stop every cluster of three that loses a disk in the middle of a
`replace`. That was tried: 18 of the simulator's first 1,000 seeds then fail for lack of progress.

**Tests.** `ShrunkClusterTest.aLoneVoterOnAnEmptyMachineDoesNotGoOnFromARemovedOnesLog` and `norOneWithAnEmptyFolderIfTheOtherNeverHeardOfItsRemoval` failed before the fix.
`norOneOnAnEmptyMachineIfTheOtherNeverHeard` is marked as a known issue.

**Cost.** 17 more bytes in a removed node's vote file, which an earlier build cannot read.

**Failed try.** At first the removed node marked its disk as lost. In seed 1367 it was then counted as lost by a list that already showed its removal, and with one disk that really was, the cluster waited.
