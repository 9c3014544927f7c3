# A node resumed from a snapshot of its running machine voted with the snapshot's old disk

Kind: loss. State: partly fixed.

**Found by** reasoning: the guarantees of 0.1.0 state it as an assumption. The simulator shows it.

**How it shows.** c is snapshotted, and then commits a write with a. c is set back to the snapshot, witness and all, and a dies.
b, which lacks the write, and c elect a leader.

**Cause.** Everything by which a machine could tell is part of the snapshot.

**Fix.** Peers are witnesses too. Each hello, at most 250 ms apart, says how much committed log its boot holds, and
[all nodes pass that on](../ordered-boots.md). A node that hears of more than it has, or of a later boot, is unconfirmed at once.
Heartbeats, vote requests and votes carry the list, so it hears before it acts on any of them.

That word could be 250 ms old, so b could know of the commit and not that c held it. The leader now takes the positions from the acknowledgements, and each heartbeat that announces a commit names its holders.

**What stays open, and why.** If b has heard nothing since the snapshot, or has restarted since (the positions are kept in
memory), it still happens. Compare two runs. In one, c commits with a and is set back. In the other, c's machine is merely paused for
as long, and a commits nothing. With b cut off meanwhile and a dead afterwards, b and c are in the same state in both, clocks and
[logbooks](../logbook.md) included. They must elect in the second, which is a plain minority fault after a pause, so they do in the first.

**Failed try.** Treating each pause as a reboot was run in the simulator, in its strongest form, where no witness is believed. The open case then passes. But its twin fails, as does
`RejoinTest.aMajorityOfProcessesRestartsWithoutWaitingForAMemberThatIsGone`: a cluster of three stops at every pause that a crash follows. A threshold would
only trade one for the other, and a guest's clock need not show the pause at all.

**Not tried.** A hypervisor's generation ID is the one thing that differs between the two runs. Reading it is particular to the hypervisor and the kernel, and there was no virtual machine
that could be snapshotted to test it on.

**Tests.** `MovedMemberTest.aResumedSnapshotDoesNotVoteIfAPeerHasSinceHeardWhatItHeld` and `norIfAPeerHasOnlyJustHeardOfTheCommit` failed before their fixes.
`norIfNoneHas` is the open case, marked as a known issue, and `butIfItWasNeverSetBackTheyMustElect` is its twin. They restore the disk and the witness, and start a new process.

**Cost.** One number for each member in those messages.
