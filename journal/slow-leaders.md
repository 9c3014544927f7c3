# Slow leaders and starved nodes

**Decided:** a leader whose link, disk, processor or engine is slow hands over to a member that is not. A starved node lengthens its timeouts by its own pauses, and a starved leader proves its office after it has decided, not before.
**Still holds:** for starved nodes.
**Superseded by:** [one estimate](one-estimate-of-the-wait.md), for when the lead moves; [collapsed links](collapsed-links.md), for a leader that has a neighbour and loses most of its bandwidth; [going round a slow node](going-round-slow-nodes.md), for a slow processor.

## A slow leader

A leader on a narrow link kept the lead for up to 72 s. It stopped issuing IDs when an entry had waited 5 s, and so seldom reached
the 20 s at which it steps down. An operator could not move it either, since a successor had to catch up before writes paused.

Stepping down sooner would turn the backlog Invalid. So writes pause, the backlog drains at the link's full speed, and the lead then moves with no loss.

The difficulty is to tell a slow leader from too much load, which would send the lead round the cluster.

| Cause | Sign | Why load alone should not move the lead |
| --- | --- | --- |
| Link | No follower has received an entry after 1 s | A full link between regions leaves the neighbours on time |
| Disk | It is 60 ms behind | Each follower says whether it is slow too |
| Processor | Steps are 60 ms apart | A core that is merely busy steps often |
| Engine | Commits fill half of the window | As for the disk |

`SlowLeaderTest` covers all four. The engine's rule was wrong at first: under plain overload a far follower, which has the least to do, was not slow, so the lead moved there and came back 2 s later. A leader now stays if any follower is slow too.
 With one voter in each region, a load that fills every link does
move the lead. A former leader is then passed over for a minute, and twice as long each time.

## Starved nodes

Three simulated nodes each run for 50 ms and then wait for 250 to 500. The figures are the longest gap between commits in 11 s, over the same 30 seeds.

| | Seeds with an election | Median gap, s | Seeds over 2 s |
| --- | --- | --- | --- |
| Before | About half | 2.6 | 17 |
| Timeouts grow by twice the node's own longest pause | 0 | 1.8 | 11 |
| A starved node takes writes while it has a leader, though its lease lapses | 0 | 1.6 | 4 |
| A starved leader sends a round at each step, at most one a millisecond | 0 | 1.5 | 5 |

The last row is within the noise. On 150 other seeds it gave 28 over 2 s against 37, and the same median.
So `starvedNodesGoOnCommitting` passed only by its seed. It now runs thirty.
Lengthening timeouts after each short term was not built: it needs an election to happen first.

### Deciding without the lease

What remained was the lease. A leader that woke after 400 ms had none, sent a round, and was asleep again before the answer came. Writes were sequenced
only in a slice that followed a short pause.

The lease is not needed to append, only to say what was decided. So a starved leader sequences at once, and `HeldAnswers` keeps each outcome until a majority has acknowledged
a later round or entry. That proves the same thing afterwards: no later leader existed at the decision. A sound leader still waits for its lease, because a write that it returns
can be offered to its successor, while one that it has sequenced in silence may end as `UNKNOWN`.
A longer lease was not built. A follower's longer promise would have to outlast its restart, and so be on its disk.

Each row adds one change. The figures are the seeds with a gap over the test's limit, and the median of the longest gaps.

| Change | No step, over 2 s | A hand-over, over 2 s | The leader restarts, over 3 s |
| --- | --- | --- | --- |
| Before | 27 of 150; 1.6 s | 63 of 150; 1.9 s | 89 of 150; 3.1 s |
| Decide without the lease | 0 of 150; 1.2 s | 23 of 150; 1.5 s | 76 of 150; 3.0 s |
| The test no longer waits for a lease before its step | | 103 of 300; 1.7 s | 222 of 300; 3.4 s |
| A follower that has read its sockets allows for one pause, not two | 0 of 300 | | 139 of 300; 2.9 s |
| The old leader votes for its successor unasked | | 49 of 300; 1.4 s | |
| It first sequences what arrived during its pause | | 16 of 300; 1.3 s | |
| It announces its last commit before it steps down | 0 of 1,000; 1.2 s | 0 of 1,000; 1.3 s | 489 of 1,000; 3.0 s |

After the first change all three tests passed on their one seed, the restart with 2.4 s. That was luck again.
The last change mends every hand-over: followers used to learn of the old term's last commit only with the new term's first.

**The restart is still open.** Each round trip between such nodes takes 0.4 to 0.6 s. The gap holds up to a second before the death, a second of silence, and four round trips: the pre-vote,
the vote, the first entry and the write. Holding the pre-vote during the silence would save one, and was not built: by that sum, it would not suffice.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [consensus.md](../docs/internals/consensus.md), "Who leads":

A member's *distance* is the sum of the round trips to its nearest majority, with the longest counted twice. Each
is the shortest of the last five to ten minutes. When the leader falls silent, members stand in order of distance, 60 ms apart. They skip the turns of members in other regions that have fallen silent too.

| The leader | When |
| --- | --- |
| Hands over to a member that the operator [prefers](../docs/operations.md#move-the-work) | For 2 s that one keeps up, is not slow, and has not dropped out for 16 s. Among others that are fit, a preferred one goes before a nearer one |
| Hands over to a nearer member | That one has never been within 5 ms, has been 15% and 12 ms nearer for 2 s, keeps up, and has not dropped out for 16 s. The lead is then not drawn back for a minute, unless it left in an outage |
| Hands over to the nearest that keeps up | Its disk, or its replay of the log, is 2 s behind, or its engine is stuck, or it is stopping |
| Hands over to the nearest that is not slow, and is passed over for 1 to 16 minutes | It has led for 10 s, and is slow: its link has collapsed, or its entries take over 1 s to reach any follower, or for most of the last seconds its disk was 60 ms behind, or commits filled half of its window while no follower had been slow for 16 s. `status` names the cause |
| The same | It has led for 2 s, and most followers are not slow, and its process is kept from running: for 45% of the last 0.2 s, or for 30% of the last seconds. Its own work does not count, nor does one long pause. Such a follower relays nothing, and stands last in an election |
| Hands over to a named member | `transfer-leader` asks. One that has just caught up on heavy traffic first warms for 3.2 s. Distance is then ignored for 5 minutes |
| Issues no more IDs | An entry has waited 5 s for a majority |
| Steps down | No majority has answered for 600 ms |
| Steps down, and is not handed leadership for a minute | No pending entry has reached a majority for 10 s, or one has waited 20 s |

A hand-over begins only if the successor is under 400 ms behind. The leader stops issuing IDs until all are
Committed, and synced and applied there, so no write turns Invalid. It then votes for the successor without being asked.
If that takes over 1 s, it gives up and goes on leading.
If commits themselves are late, a slow leader, or one that an operator asks, pauses writes for up to 20 s while its backlog drains.
To keep that backlog short, writes pause as soon as its neighbours receive under half of what they did, and a queue stands at the leader: heartbeats overtake entries on the way to every follower, or the neighbours' proposals are late. Its link counts as collapsed once a queue of 100 ms has stood for 300 ms, or for 800 ms if their rate has fallen by only a fifth.
A member that is passed over as leader relays nothing.

A node that keeps waiting for a processor adds twice its longest wait, at most 2 s, to its timeouts, and half of that to its wait for a heartbeat. Leases never grow.
Such a leader issues IDs even when its lease has lapsed, and tells nobody of them until a majority has acknowledged a later round or entry.
