# A leader whose link collapses

**Decided:** a leader pauses writes about 0.1 s after its link has lost half of its bandwidth, in either direction, and hands over 0.3 s later. A member that is passed over as leader relays nothing.
**Still holds:** yes.
**Superseded by:** nothing. It is now one input of [one estimate](one-estimate-of-the-wait.md), and serves a leader with no neighbour too.

## The problem

`drill grey` had only 95% of writes done within 5 s, and once took 13 s to clear a backlog. The drill now prints each second's commits and each node's `limited_by`, and `--faults` picks faults. That showed one fault to be behind nearly all of it.

On a narrow link, commits fell to 6% of the load. The [leader noticed](slow-leaders.md) after 2.5 s, and had meanwhile gone on giving IDs at about a third of the load.
A hand-over loses nothing, so it must first get all of those through the same link. Each second of doubt so cost five, and the hand-over never came before the fault was over.

## What was tried

These are single runs of seven nodes on 20 cores, with seed 6 and a fault of 5.4 s. The first two were at 15,000 writes a second, and the last at 18,000 with a longer warm-up and other changes to replication.

| Each row adds to the last | A new leader after, s | Longest wait, s | Usual waits after the fault's end, s |
| --- | --- | --- | --- |
| Before | About 6 | 7.5 | 3.9 |
| Pause and hand over early | About 2 | 5.2 | 0.5 |
| The old leader relays nothing, and repeats nothing while it suspects its link. A node that has been far behind for a second refuses its queue | Under 2 | 4.5 | About 0.5 |

In the second row, the new leader took the old one for a hub, and commits stood nearly still for another second.

**Why the rule can be so quick.** The old sign was the age of what no follower had received, which includes round trips and any pause of a process. The new one is how far a heartbeat has *overtaken* an entry, which includes neither.
Too much load looks the same, and would send the lead round the cluster. But under load the neighbours receive no less than before, so the rule also needs their rate to have halved.
A leader with no neighbour cannot tell its own link from those between regions, and keeps the old rule.

**Not built:** stepping down at once. It would take half a second whatever the backlog, but turns that backlog Invalid.

## On 32 cores

`drill grey --accounts 50000 --warm-up 50` ran twice with all nine faults, on seven nodes at 30,000 a second. Every write was done within 5 s, waits were usual within 0.1 s of each fault's end, and there was no violation.
The narrow link was still the worst fault, with a longest wait of 3.7 and 4.4 s.

**With the default warm-up of 10 s, an earlier run gave no result in the 240 s that it was allowed.** On 20 cores, seed 12 at 22,000 a second showed what can happen then: the faults began on a backlog of 62,000 writes, the compilers took a quarter of the machine, and the backlog never shrank.
That seed is among the heaviest, and the two runs above were not chosen to be.

Two other figures come from the same machine, each from one run:

| Run | Result |
| --- | --- |
| `drill rollback --pending`, at 40,000 a second | With the old leader alive, 76,132 versions were undone, and the last of 19,384 waiting writes was told after 41 ms. With it dead, 68,213, 13,167 and 11 ms. The clock stops when the reply is given to its connection |
| `hot-keys`, 45,000 calls in flight beside 20,000 writes a second | Other keys' wait p99 was 100 ms, and 112 under 0.2.0. Their excess p99 was 22 against 44, and the storm committed 43,600 a second against 40,200. The race window had not been changed, so [the earlier pair](contention-on-real-nodes.md#storms-and-floods) does not carry over to seven nodes |

## On separate machines

The link emulator gives each pair of nodes its own bandwidth, lets heartbeats pass, and never shrinks a TCP window. So only separate machines could say whether a leader notices a real narrow interface,
whether real loss sets the rule off wrongly, and whether contended traffic at 40,000 a second drains after each fault.

Seven nodes had 8 cores each, with four drivers, round trips of 80, 90 and 130 ms, 0.02% loss and an MTU of 8,500. Each fault lasted 5.4 s. All balances and revisions were checked, with 1 or 2% of the banks' rows and no digest. No run found a violation.

| Seed | Faults | Measured, s | Excess p50; p99, ms | Longest wait, s | Done within 5 s |
| --- | --- | --- | --- | --- | --- |
| 7301, with Zipf 1.09 | None | 20 | 17; 154 | 0.5 | All |
| 7302 | The leader on 115 Mbit/s, 2% loss, two slow followers' disks, a deaf follower, a half-broken mesh and an emptied follower | 120 | 26; 5,431 | 10.1 | 98.5% |
| 7302, with the inward sign, on slower machines, 60 banks and more accounts | The first two | 45 | 43; 1,957 | 4.0 | All |

**Wrong guess.** In the second row the leader never handed over, and the backlog took 7 s to clear. I had assumed that a narrow link shows as a queue of entries. But a real interface is narrow both ways, and through a hub the leader sends about as much as it receives.
So the queue seems to have stood on the way *in*, where the leader cannot see it. Followers now say in each acknowledgement whether their proposals queue. In the third row the lead moved 1.1 s after the fault began, waits were usual about 2 s after its end, and the loss moved nothing.
No other fault made anybody wait over 3.6 s. A slow disk on the leader, a full disk and a stepped clock were not run there.
