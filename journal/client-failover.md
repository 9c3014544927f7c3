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

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [client.md](../docs/client.md), "Reading":

- A feed's `poll` throws `TOO_OLD` only if no node has the position at which that call began. While a node that may have it is down, that is `UNAVAILABLE`; poll again. A pin is taken again on another node within 7 s, or fails with `TOO_OLD` if the version has left that node's retention.

From [client.md](../docs/client.md), "Failures and load":

- The client keeps a session with every node, and sends its calls to one near follower, or to the leader if no follower is near. A leader with only one neighbour left in its region shares the clients with it. It connects through the JVM's HTTPS proxy, if one is set.
- *Another node would answer sooner:* Moves its writes, reads and feeds there: at once if that gains 50 ms, and otherwise by a chance that grows with the gain. It times a node by a ping, the node's mean wait for a commit, and how late it shows commits. The leader must be 10 ms quicker, and have cores to spare.
- *A node that it left is quick again:* Comes back within some seconds. A node that relapses is avoided for up to 16 s.
- *The node grants no credit, or cannot keep up and holds writes for 50 ms:* Writes through another near follower, or gradually through the quickest other node. Failing that, it keeps the writes in order, and fails one with `OVERLOADED` near its deadline. Reads do not wait for them.
- *An answer is overdue:* Sends new calls to another near node. If the first stays silent, or the other answers in time, it resends what the first holds.
- *Another node lists the node's certificate as revoked:* Leaves it. A new client waits up to 1 s to hear a second node.
- *Only one of three or more nodes answers:* Believes it about a write only [beside a head that another has signed](../docs/security.md#rotating-and-revoking).
- *The leader changes:* It stays with its node for up to 0.4 s without a leader. The node offers its writes to the new one, and gets a second to catch up before it can count as overdue.
- *All near nodes are overdue, or the leader has just changed:* Sends each write to the near node that holds the fewest of its writes.
- *The node is stopping, or is far behind:* Sends new calls to another, and still gets the answers that the first owes.
- *No node has a leader:* Keeps new writes, so that they fail as refused if the time runs out.
- *A node refuses with `UNAVAILABLE`:* Prefers others for 1 s, and retries after 4 ms, doubling up to 1 s. A refused read moves no writes.
