# A node resumed from a snapshot of its running machine voted with the snapshot's old disk

Kind: loss. State: partly fixed.

**Found by** reasoning: the guarantees of 0.1.0 state it as an assumption. The simulator shows it.

**How it shows.** c is snapshotted, and then commits a write with a. c is set back to the snapshot, witness and all, and a dies.
b, which lacks the write, and c elect a leader.

**Cause.** Everything by which a machine could tell is part of the snapshot.

**Fix.** Peers are witnesses too. Each hello, at most 250 ms apart, says how much committed log its boot holds, and
[all nodes pass that on](../ordered-boots.md). A node that hears of more than it has, or of a later boot, is unconfirmed at once.
Heartbeats, vote requests and votes carry the list, so it hears before it acts on any of them.

**What stays open, and why.** If b has heard nothing of c since the snapshot, or has restarted since (the positions are kept in
memory), it still happens. Compare two runs. In one, c commits with a and is set back. In the other, c's machine is merely paused for
as long, and a commits nothing. With b cut off meanwhile and a dead afterwards, b and c are in the same state in both, clocks
included. They must elect in the second, which is a plain minority fault after a pause, so they do in the first. Treating
each pause as a lost disk would close it only where the guest's clock shows the pause, and would stop a cluster of three
at every pause that a crash follows. A hypervisor's generation ID tells the two apart. That was not tried, as there was no
virtual machine to test it on.

**Tests.** `MovedMemberTest.aResumedSnapshotDoesNotVoteIfAPeerHasSinceHeardWhatItHeld` failed before the fix.
`MovedMemberTest.norIfNoneHas` is the open case, marked as a known issue. Both restore the disk and the witness, and start a new process.

**Cost.** One number for each member in those messages.
