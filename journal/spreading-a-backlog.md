# Spreading an election's backlog, and drifting back

**Decided:** for 3 s after an election, a write goes to the node on which its client waits least, near or far. When all is well, each client drifts back to a node that it has drawn among equals.
**Still holds:** yes.
**Superseded by:** nothing. It adds to [going round a slow node](going-round-slow-nodes.md) and [recovery by tenths](recovery-by-tenths.md).

## The backlog

On seven machines at 90,000 a second, a frozen leader cost 3.7, 5.5 and 7.6 s of recovery. In one of those runs the two eastern nodes' writes waited 450 ms for their runs, over six seconds, while the central nodes had three cores idle and runs that began at once.
With the east frozen, the new leader's own clients waited 2.8 s and the west's 20 ms.

Three rules together kept the writes at home. A node is not full while an election's backlog drains, so nothing overflows. A client compares only lag in that time, as waits are misleading. And it spreads its writes only over the nearest nodes.
Those are the nodes that can least afford it: the region has lost one, and another has just begun to lead with cold code.

| Option | Outcome |
| --- | --- |
| Let nodes call themselves full again | Not built. Writes then wait in their clients and lose their places, which had been measured |
| Overflow to the spare node of the last look | Not built. Looks come a second apart and rest on means from before the election, and all clients would find the same node |
| **Compare the age of the client's own oldest write on each node** | Chosen. It needs no message, and is never out of date |

A farther node must win by 50 ms plus twice the detour. It gets eight writes at first and more as it answers, like any overflow, so a client that knows nothing of it risks little.
Near nodes are compared in the same way. The first version left them out, and sent writes to the next region when only one neighbour was slow.

In the client's model, two near nodes have a tenth more capacity than their load, and half a second's backlog. Their clients' median wait was 403 ms after 1 s and still 351 after 1.5, without the rule. With it, the backlog was gone by then.

## Drifting back

At a steady 40,000 a second on one machine, the busiest follower took 1.0 to 1.19 times release 0.4.0's processor time, and the mean one 0.97 times. Another run had 20,900 and 11,600 writes a second on the two eastern followers.
A client leaves a node that stalls, as each does while it warms up, and nothing brought it back while the two were within 2 ms.

| Option | Outcome |
| --- | --- |
| Compare loads, as 0.4.0 did | Not built. At that rate they differ by less than the gauge's step |
| Move at random now and then | Not built. It evens out, but never comes to rest |
| **Each client ranks the nodes by a lot of its own, and returns to its first** | Chosen. It also fills a node that has restarted, or no longer leads |

It returns in one look of four, if both nodes are prompt and the other is no slower.

A test of the client had passed only because its home was the first node to answer after a stall of all. The second lost its clients for good. A home that is late within 200 ms of such a stall is now returned to.
