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

| A frozen leader: `recovery_s` | Before | After |
| --- | --- | --- |
| Seven machines, 90,000 a second, a million accounts | 3.7, 5.5, 7.6 | **1.15, 1.67, 2.3** |
| Seven nodes on one machine, 60,000 a second, in turn | 1.81, 1.43 | 1.84, 1.23 |

The runs on seven machines were not in turn, and their hosts change by the minute. The later ones also have [the core threads' priority](overload.md#what-did-not-help-the-leader), which two of the earlier had been given by hand.
**The worst still misses 2 s.** Nodes that share one machine have no idle region to turn to, and gained nothing. A lost region was not timed again.

In three of four earlier runs, commits also fell to a tenth for over half a second, about 1.7 s after the freeze. I suspected the dropping of the dead link, and then a stall for memory.
It did not come again in the three later runs, which had no such stall, and its cause is not known.

## Drifting back

At a steady 40,000 a second on one machine, the busiest follower took 1.0 to 1.19 times release 0.4.0's processor time, and the mean one 0.97 times. Another run had 20,900 and 11,600 writes a second on the two eastern followers.
A client leaves a node that stalls, as each does while it warms up, and nothing brought it back while the two were within 2 ms.

| Option | Outcome |
| --- | --- |
| Compare loads, as 0.4.0 did | Not built. At that rate they differ by less than the gauge's step |
| Move at random now and then | Not built. It evens out, but never comes to rest |
| **Each client ranks the nodes by a lot of its own, and returns to its first** | Chosen. It also fills a node that has restarted, or no longer leads |

It returns in one look of four, if both nodes are prompt and the other is no slower.
In two runs at 40,000 a second the busiest follower then took 43 and 47 µs, against 43, 51 and 57 earlier that hour. The eastern followers had 11,700 and 10,900 writes a second in one, and still 13,300 and 9,100 in the other.

A test of the client had passed only because its home was the first node to answer after a stall of all. The second lost its clients for good. A home that is late within 200 ms of such a stall is now returned to.

## Starved nodes

Three runs of `drill grey --full --cores 3 --rate 12000` on this code gave an excess p99 of 266, 1,293 and 5,370 ms for a starved follower, where earlier code had 50 and 141. A starved leader gave 399, 587 and 1,334, against an aim of 200.
The follower's fault came first, after a short warm-up, which is the likely cause. With 35 s of warm-up, three pairs in turn gave 340, 130 and 41 ms before these rules, and 293, 62 and 88 after.
A starved leader gave 422, 685 and 452 ms before, and 428, 647 and 530 after. So these rules change neither, and **a starved leader still misses its aim.**
