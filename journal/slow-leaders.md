# Slow leaders and starved nodes

**Decided:** a leader whose link, disk, processor or engine is slow hands over to a member that is not. A starved node lengthens its timeouts by its own pauses.
**Still holds:** yes.
**Superseded by:** nothing.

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

`SlowLeaderTest` covers the first three. The engine's case has no test. With one voter in each region, a load that fills every link does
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
So `starvedNodesGoOnCommitting` would still fail on about one seed in five, and any change of the random stream can flip it.

What remains is the lease. A leader that wakes after 400 ms has none, and may issue no ID until a round is answered in time.
Lengthening timeouts after each short term was not built: it needs an election to happen first.
