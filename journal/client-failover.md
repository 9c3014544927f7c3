# The client: finding the leader, resending and pacing

**Decided:** the client keeps a session with every node, and resends when any names a new leader.
**Still holds:** the sessions, and pinging only while an answer is owed.
**Superseded by:** [the client's backlog](client-backlog.md), for the resend, the spacing and the window.

A bank's wait runs through a change of leader, so whatever the client adds to the election counts against recovery. Its messages also decide much of the leader's CPU.

## Learning of a new leader

| Option | Why or why not |
| --- | --- |
| Time out each write and try another node | The timeout has to exceed the slowest honest commit, and is then added to every failover. Not built |
| Heartbeats from the leader to each client | 2,000 connections at 10 a second are 20,000 messages a second on the busiest node. Not built |
| On silence, send the writes to a follower | The follower can only forward them to the same dead leader, while it should be electing. Kept as the fallback after 1.5 s, for a leader that only this client cannot reach |
| **Keep a session with every node, and resend when any names a leader of a higher term** | No timer lies between the election and the resend |

Silence is still detected, by a ping that is sent only while an answer is owed. It moves reads, and it holds back new writes, which can then end as refused rather than unknown.

One client in the east sent 200 requests a second to seven local nodes, on a machine with a load average of 45 to 72 (client at 29f8cb4, nodes at ab9bce4):

| Fault | Slowest request, three trials |
| --- | --- |
| Leader frozen | 494, 508, 616 ms |
| Leader killed | 548, 545, 679 ms |
| The follower being read is frozen | 330, 327, 315 ms |

A frozen leader costs no more than a killed one, so the election sets the gap.

## Spacing messages

While answers are owed, a link sends at most one message a millisecond. That can delay a request, so it was measured against sending at once: f01a9f7, alternately with and without, on a quiet 32-core machine with three voters, 30,000 accounts and 5 measured seconds.

| | At once | 1 ms apart |
| --- | --- | --- |
| `steady` at 40,000/s: excess p50, ms | 5.9, 5.8, 5.9 | 6.0, 5.3, 5.5 |
| Excess p99, ms | 15.8, 16.3, 21.1 | 14.6, 13.8, 12.9 |
| Leader CPU, µs per transaction | 106, 101, 97 | 100, 95, 99 |
| `overload` at 400,000/s: commits a second | 16,144, 114,045, 116,745 | 18,502, 124,316, 127,770 |

Spacing costs nothing that shows, and gives a flooded leader about 9% more. It saves less CPU in `steady` than expected, as 40,000 writes a second over some 670 connections seldom meet within a millisecond. The first `overload` run of each variant collapsed; they were the first runs on that machine, and the cause was not found.

## A backlog under overload

At first each shed write came back on its own timer, of up to 1.5 s. Since ab9bce4 a link keeps no more writes in flight than the leader accepted, and the rest wait in order. The aim was fewer refusals, and that did not happen:

| `overload` at 250,000/s, one run each | Timers only (load average 71) | Window (load average 24) |
| --- | --- | --- |
| Writes shed | 180,696 | 202,145 |
| The flooder's excess p99, 2 s after the flood | 2,081 ms | 5 ms |

The window stays because a backlog in a queue leaves as soon as there is room, while one on timers does not. The machine's load differed too much for the second row to prove that. The runs on the quiet machine shed nothing, so they say nothing about it, although the window was switched off together with the spacing.

## Mistakes

- Deadlines were checked by searching every unfinished call each 50 ms. Under a backlog that, with packing messages, was 12% of the client's CPU. The search now runs only when the earliest deadline is due (29f8cb4).
- `history` read a follower's newest committed version, and missed the client's own last write. A test on real processes caught it.
- A pinned scan that moved to another node for a moment failed with `TOO_OLD`, though its pin was intact. It now waits for the pin's node.
