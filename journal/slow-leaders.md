# Slow leaders and starved nodes

**Decided:** a leader whose link, disk, processor or engine is slow hands over to a member that is not. A starved node lengthens its timeouts by its own pauses, and a starved leader proves its office after it has decided, not before.
**Still holds:** yes.
**Superseded by:** [collapsed links](collapsed-links.md), for a leader that has a neighbour and loses most of its bandwidth; [going round a slow node](going-round-slow-nodes.md), for a slow processor.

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
