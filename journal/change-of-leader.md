# Where a change of leader spends its time

**Decided:** clients stay spread through an election, a node checks each shown signature once, the rehearsal covers all of a leader's ways, and a stopping node first sends its clients away.
**Still holds:** yes. The aims, a longest wait of 1 s after a loss and 0.5 s in a planned step, were not reached in any run here. Code that the compiler discards is the limit.
**Superseded by:** [runs at the peak](failover-at-the-peak.md), where the clients and the spare capacity mattered more than discarded code, and [the JVM's options](jvm-options.md).

## The method

`bench steady` ran on seven local nodes, and its leader was frozen after the warm-up. A temporary patch had each node print its positions and what each gate held, every 50 ms.
Processor time was read by thread around the fault, and the JVM logged each class that it loaded and each method that it discarded. All runs are single ones, on hosts that withheld time.

| After the freeze, ms | What happens |
| --- | --- |
| 390 to 410 | The lease has run out |
| 490 to 580 | A neighbour leads: two round trips, two synced votes, and the election's classes |
| 530 to 710 | Its first entry commits, which ends the gap |
| Until 1,500 or later | It sequences only 20,000 to 40,000 writes a second, and the others wait for its credit |

## What was found and changed

| Finding | Change | Gain |
| --- | --- | --- |
| Every client shows its heads to every node when the leader is lost. A head that the node had not yet seen committed cost three signature checks, in cold code | `HeadVerifier` remembers the checks that have passed. Revocation is still looked up each time | The readers of five of six nodes had used 46 to 95% of a core during the election. They now use under 5% |
| After an election all nodes are overdue, and the first to answer again got its neighbour's clients for good | Being overdue moves no client in the first second | In the client's model, one follower had 100 of 100 clients, and now has about half |
| The new leader's clients all went to its one neighbour | It keeps them, and the two then share by load, from 20% of their cores in place of 40% | The same |
| Clients without a `region` drew their node only once more as others connected | They draw whenever the choice grows, until their first call or for 1.5 s | 73 of 100 on one follower, and now about half |
| About half of the new leader's sequencing was of its own runs, which take another way than a proposal's and were never rehearsed. Nor were large proposals, resends, packing or answers | The rehearsal's rounds take turns at them all, and a cold node rehearses every 8 ms in place of 50 | Not timed by itself |

The changes to the client were not timed by themselves on real nodes. Nodes that share all cores cannot show what one overloaded follower costs.

## The limit: discarded code

The new leader discards over a hundred compiled methods within a second, on branches that only a leader, a backlog or an outage takes. Its compiler then needs a core or more for several seconds.
The driver's JVM does the same, with up to four cores. One 32-core machine, before the wider rehearsal:

| Rate | Code | Gap, ms | Longest wait, s | `recovery_s` |
| --- | --- | --- | --- | --- |
| 40,000 | Release 0.2.0 | 585 | 1.8 | 2.7 |
| 40,000 | The new write path, with the first four changes | 581 | 2.2 | 2.9 |
| 40,000 | The same with `PerMethodTrapLimit` and `PerMethodSpecTrapLimit` at 0, on the nodes and the driver | 526 | 1.1 | 1.7 |
| 70,000 | The new write path | 573 | 9.6 | Not within the run |
| 70,000 | With the flags. It was a second behind before the fault | 571 | 5.2 | Not within the run |
| 40,000 | The new write path, and `SIGTERM` in place of the freeze | 140 | 1.3 | 2.9 |

Before the fault, the flags cost the nodes 6% more processor time in one pair and nothing in the other, leaving out compilers and flushes.
A run that lost the largest region is void, as the machine was 20 s behind before the fault.

## A planned stop

A node that got `SIGTERM` handed over and closed its port. That [cut off the calls that it had taken](bugs/stop-cuts-off-a-slow-call.md), and its clients had to send all of them again at once.
It now names no leader to its sessions, which clients already take as the sign to write elsewhere. It refuses new writes, and closes once the old ones are answered.

One `drill operations` on three nodes at 1,000 a second, on busy cores, found no violation. Its longest wait was 0.43 s in the hand-overs, and 0.61 s in the rolling restart.

## Wrong guesses

- **"Old heads are read from disk one at a time, and hold the sessions."** The log keeps 64 MiB in memory. The trace showed at most a few hundred requests held for their heads.
- **"The rehearsal keeps the sequencer warm."** It had been compiled, but for the rehearsal's own classes and for small proposals only, and was discarded at the first real entry.

## Not tried

- `PerMethodTrapLimit=1` on a quiet machine. It should keep most of the compiler's speculation, and spare the repeated discards.
- Rehearsing through `WritePath` itself, which would also spare the methods that are discarded for meeting another class.
- Letting the leader propose its own plain writes in the flat form, as a follower does. Its executors would then take no new branch.
- A lower priority for the compiler's threads. It would help only where cores are short, and there it would keep a cold node cold. It was [tried later](jvm-options.md#recompiling-sooner), and that guess did not hold.
