# A node resumed from a snapshot of its running machine voted with the snapshot's old disk

Kind: loss. State: open where no head is in reach, the machine's clock counts the time that it lost, and the node was stopped in the snapshot.

**Since 0.3.0.** Clients show their heads, which nodes keep as [floors](../floors.md). A head that comes within 2 s keeps the pair from electing, and the write returns with its holder. A later one stops the cluster. That some head is in reach is an [assumption](../../docs/assumptions.md). `ResumedSnapshotTest` and `MovedMemberTest.aClientsHeadKeepsAResumedSnapshotFromElectingThoughNoPeerHasHeardFromIt` assert both. The next paragraphs describe 0.2.0.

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

**Failed try: a jump between the clocks.** In the simulator, a witness was not believed if the wall clock had since moved by over a second against the monotonic one. That stands still while a snapshot lies.

| Story | Result |
| --- | --- |
| Set back, and the wall clock is set as the machine resumes | No leader, which is right |
| Set back, and the wall clock is set only later, as by NTP | It votes as before |
| Never set back: the machine was paused for 5 s, and the leader died | No leader until that one returns, or `recover` |
| Never set back: one wall clock was stepped by 2 s, and the leader died | The same |

So it misses a snapshot unless the clock is set before the first vote, and lets one node's clock stop a majority. The boot clock adds only time for which the guest suspended itself.

**Failed try: the hypervisor's generation ID.** It does differ between the two runs, but Linux does not give it to a service. This was looked at as an unprivileged user on Linux 7.3
under Firecracker, and read in the kernel's drivers. No machine was snapshotted.

| Source | Found |
| --- | --- |
| The `vmgenid` device | It was there, with its driver. Its folders in `/sys` have no file with the ID: the driver only reseeds the kernel's random numbers. An event for user space came in Linux 6.8, and was taken out in 6.9 |
| The kernel's log | Closed to the unprivileged (`dmesg_restrict`), and written only once the notice has been handled, which a vote may precede |
| The ACPI tables, which give the ID's address | Readable by root alone, as is the memory at that address |
| `/dev/vmclock0`, whose counter changes before a resumed guest runs | It would do. But it needs Linux 7.0, a hypervisor that fills it in, and an administrator's grant, as the driver makes it root's. Here the device was offered, the kernel had no driver, and the file did not exist |

Code for the last could not have been run against the device, and would do nothing on a default install, so none was written. Where it becomes usual, the witness should keep the counter, and
`HardState.restartIfOutdated` should compare it at each step.

**Tests.** `MovedMemberTest.aResumedSnapshotDoesNotVoteIfAPeerHasSinceHeardWhatItHeld` and `aResumedSnapshotDoesNotVoteIfAPeerHasOnlyJustHeardOfTheCommit` failed before their fixes.
`norIfNoneHas` is the open case, marked as a known issue, and `twoNodesThatWereNeverSetBackMustElect` is its twin. They restore the disk and the witness, and start a new process.

**Cost.** One number for each member in those messages.

## Fixed in 0.4.0, if the clock goes back with the machine

The argument above has a gap. It says that b and c are in the same state in both runs, "clocks included", and that is true. But in both, c's monotonic clock has lost time against b's, which no
pause or restart of a process can cause. The earlier try compared c's two clocks with each other, and both are part of the snapshot. A peer's clock is not.

**Fix.** `LostTime` keeps a reading of each peer's monotonic clock. Votes, requests for them and acknowledgements carry the sender's. A node ignores those of a peer whose clock has gained
over 1 s and 2.5% on its own. Unless a majority's clocks have kept step with its own, it then counts as rebooted, so a leader or all voters must confirm it. The witness keeps the readings, since the process may be stopped in the snapshot.

A peer that has rebooted since has a new clock. But it was confirmed after the snapshot, and heard then what c held. The witness now keeps that too. The disk need not, because a peer that has lost its witness needs a leader or all voters anyway.

**Tests.** `LostTimeTest`. Without the fix, five of its cases committed something else in the write's place, and two more failed. Four others show that a pause of the process, a step of a wall clock, drift, and one peer's leaping clock cost nothing.
On three real nodes, copies of the files and a time namespace stood in for the snapshot. Release 0.3.0 called the write Invalid, and this one waited for its holder. No virtual machine was snapshotted.

**Cost.** A machine that is suspended for over a second, with its clock stopped, costs what a reboot does. If a member is gone and that machine is needed for the majority, the cluster waits. Votes have 9 more bytes, and the witness 32 for each of up to ten other voters.

## Fixed in 0.4.0, if the clock is moved on and the node was running

Some hypervisors move the guest's clock on by the time for which the snapshot lay. Cloud Hypervisor's pull request 8256 makes it do so. Take such a clock, and a snapshot of c at time t, when b has just been cut off.

| | Run 1 | Run 2 |
| --- | --- | --- |
| From t to u | a and c commit a write | c's machine is paused |
| At u | a dies for good, and c returns to the snapshot | a dies for good, and c goes on |
| b and c must | Wait | Elect, as one node of three has failed |

At u, c has the memory, disk and witness of t in both runs, and both of its clocks show u. b has received nothing since t in either, and its connections to c are equally dead. So whatever they do in run 2, they do in run 1.
Only the hypervisor knows the difference, and the table above says why a service cannot ask it. So any fix makes a pause of the whole machine cost what a reboot does.

The same holds for a frozen clock if the lost time is within the margin, or if b has never heard from this boot of c, nor of what it held.

**Failed try,** at 89a6f645. Every gap of a second in a node's steps, or since its witness's last reading, counted as a reboot. `ResumedSnapshotTest.thePairWaitsAlsoWithNoHeadInReach`, which is run 1 and the known issue, then passed.
`LostTimeTest.aPauseOfTheProcessCausesNoDoubt` and `MovedMemberTest.twoNodesThatWereNeverSetBackMustElect`, in which only the process was away, found no leader.

**Fix.** While only the process is paused, the rest of its machine runs, as a model that checked this page pointed out. So the node needs a count that goes on without it, and does not make up for lost time.

| Source | Found |
| --- | --- |
| The kernel's idle time, load average and interval timers | By reading, all are computed from the clock, and so leap with it |
| The count of interrupts | A busy machine takes as many in a moment as an idle one in minutes |
| A second process | It stands still with a paused container, and when it gets no processor |
| The keep-alive probes of a TCP socket that is connected to itself | Chosen. They came every 1.024 s. The kernel sends them whatever the process does, and sets each timer anew from the present |

`KernelPulse` has that socket, and `Standstill` reads it four times a second. If more time has passed than the pulses account for, the node counts as rebooted, and ends its witness. It allows 1.25 s for each pulse, one pulse more, and 1 s. So it notices any snapshot that is over 3.5 s old.

**Tests.** `StandstillTest` resumes a simulated process with its memory. `KernelPulseTest` has the real socket. No virtual machine was snapshotted.

**Cost.** A machine that is paused or suspended for that long costs what a reboot does, which the two runs above show to be the least. So does a long pause of the process on a machine whose loopback does not work.

## What stays open

If the node's process was stopped when the snapshot was taken, no socket of its own has counted. `ResumedSnapshotTest.thePairWaitsAlsoWithNoHeadInReach` starts a new process, and so shows this case.
So does a process that is killed before its first step after the return. A running node's snapshot also passes if it is under 3.5 s old, or under 2.5 s and two and a half leases.

A stopped node that counted as rebooted was the failed try above. The switches of the kernel's thread `kcompactd0` were measured as a pulse of the whole machine. They came twice a second, but once in half an hour the thread slept for 32 s, which would have cost a sound node its vote.

**Failed try: a pulse that outlives the process,** at 26c791418. The witness kept the last reading of the pulse and the clock, and the next process went on from that.
In the simulator, whose pulse belongs to the machine, a pair then waited after a snapshot of a minute, and `twoNodesThatWereNeverSetBackMustElect` still passed. The known issue still failed, since its snapshot is about a second old.

On a real kernel, nothing kept the count without a process.

| The socket | Found |
| --- | --- |
| Closed, whether connected to itself or to another | It sent no more probes, and waited out its last minute |
| Closed with unread data behind a full window | It was gone at once |
| Inherited by another process | It counted on, and anybody could read the count |

A node would read a new socket's count after each restart, and so take every stop of over 3.5 s for a reboot, which is the earlier failed try.

**Left untried.** A second service could hold the socket, or systemd's store of file descriptors. A mere child would not do, as systemd and containers end it with the node. That would cover only installs with new unit files, and no snapshot under 3.5 s old.
