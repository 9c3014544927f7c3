# A lone voter with an empty disk went on from a removed machine's old log

Kind: loss. State: fixed, by [the cure](#the-cure) at the end of this page.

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

## The cure

The argument above assumed that a removal takes one entry. With two entries, the two runs differ. Before an even number of voters loses one, the leader commits a list that marks it as *leaving*.
It still votes, so that list needs the old majority. Half of the old voters can be lost and one holder of the mark remains, and a roll call counts lost disks both with and without the leaving voter.
An odd number needs no mark, since its majority does not shrink. A new leader clears a mark that it finds, because it cannot know whether a removal or a replacement was meant.

`ShrunkClusterTest.noCommitIsLostAtWhicheverMomentOfTheRemovalTheLinkIsCut` cuts the link at 101 moments, 1 ms apart. In 90 the removal takes effect and the emptied machine waits. In 11 the removal does not finish, and the cluster heals.
With the roll call's half of the rule taken out, the sweep and the former known issue both fail. The stall of the earlier try does not return, as the stricter count applies only while a mark stands: the random seeds of the check all pass.

**Cost.** One more entry and round trip for such a removal. A leader that has just been cut off can no longer remove the other of two voters during what is left of its lease. The older tests had used that to hide a removal, and now cut the link after the mark.
A cluster that still has a node of 0.2.0 cannot store the mark. Under 0.3.0 it removed voters in one step, and since 0.4.0 a leader refuses that:
`ShrunkClusterTest.aClusterThatCannotMarkALeavingVoterKeepsItsMajorityUntilItIsUpgraded`.
