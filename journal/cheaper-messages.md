# Cheaper messages between nodes

**Decided:** whichever thread has a message writes it to the socket. Small proposals are not compressed. An entry leaves once it holds a spacing's worth of writes. Helper threads follow the load of the replica's own thread.
**Still holds:** yes.

## The problem

At 40,000 transactions a second on one machine, the leader's `core`, its two helpers and the log's writer took 27 µs for each, against an aim of 15. A follower's took 10, against 8.
The excess was 6.4 ms at the median and 16 at p99, against 5 and 12.

A profile with the kernel split the leader's `core` and `core-relief` so:

| Sequencing | Zstandard | Sending and receiving, in the kernel | Sleeping and waking | TLS | Netty's pipeline | Consensus | The rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 18% | 11% | 16% | 13% | 7% | 9% | 6% | 20% |

## Method

A throw-away patch stamped every proposal, entry, sync, acknowledgement and reply on one clock, and switched all processes between variants every 0.5 or 0.7 s.
Unless a table says otherwise, seven nodes and the driver ran `bench steady` on 50,000 accounts for about 20 s after 30 s of warm-up. They had 20 cores of a virtual AMD EPYC machine, and shared its disk with builds.
No run found a violation; they checked 3% of the banks' rows and compared no replicas. Times by thread are µs for a transaction of the cluster.
*Between nodes* is the median from an eastern proposal's leaving until its watermark is back, less the links' 20 ms.

## Each change by itself

| Change | Compared | Without | With |
| --- | --- | --- | --- |
| One thread in place of three | Two runs | Leader 27 | 20.2 |
| `PeerSocket` in place of Netty's channel, with plain proposals and fewer questions to the kernel (`50719a2d`) | Two runs | Leader 20.2, follower 8.9; 3.75 ms between nodes | 17.6, 6.5; 3.05 |
| Of that, no compression of small proposals | Within a run | Leader 20.2, executors 7.6 | 19.7, 6.8 |
| An entry leaves when it is full enough (`4d029207`) | Within a run | The median wait for an entry is 0.51 ms in the east and 0.48 in the west | 0.28 and 0.39, with no more entries |
| Nodes that no commit waits for sync every 8 ms, and not 5 (`ff532d0f`) | Within a run | The log's writer 1.2 | 0.9 |

In the second row the client port, which did not change, was 11% cheaper too, so **part of that row is the machine.** In two later runs in which it was as dear as before or dearer, the leader took 17 and the follower 7.
Skipping the trial compression of entries that are mostly text (`d544851c`) removes 1.4% of the leader's samples, and was not timed.

Netty still connects, shakes hands and polls. What went is its channel, which made an executor wake `core` for every proposal. A proposal now reaches the leader in 0.17 ms, where it took 0.49.

**What it costs.** A plain proposal is about 940 bytes a transaction, and a compressed one 320. A message is therefore compressed once it needs more than two packets, or 8 KiB between regions.
So the extra bytes flow only well below the peak, and hardly at an MTU of 1,500. A node also needs Netty's native epoll now, where it could fall back to Java's selector.

## All together, on a quiet 32-core machine

These are three runs of `d459f087` on 100,000 accounts. They were not in turn with the [earlier ones](all-changes-on-one-machine.md), which had a median of 6.4 to 6.7 ms and a p99 of 15 to 31.

| Excess p50; p99, ms | The leader's `core`, helpers and writer | An eastern follower's | Between nodes, ms |
| --- | --- | --- | --- |
| 5.7; 13.1 | 25.9, on three threads | 7.6 | 3.04 |
| 5.7; 11.9 | 20.1, nearly always on one | 8.2 | 2.97 |
| 6.1; 13.4 | 27.0, on three threads | 8.2 | 3.26 |

**Two of the three had fallen into a trap.** Helpers were taken when all three threads together needed more than one processor. But three threads need 40% more than one for the same work, so one burst kept them apart for good.
Since `91b8c841` only the load of the thread that steps the replica counts, with its waits for a processor. It takes one more helper above 92%, and lets one go below 68%.

## Each change again, in a calmer run

This is one run of `76590439` on the 20 cores, with about four seconds to each row. No helper thread was at work. It includes other changes to the client port and the store.

| Variant | Excess p50; p99, ms | Between nodes, ms | Leader's `core`; writer | An eastern follower's |
| --- | --- | --- | --- | --- |
| As built | 5.06; 11.5 | 2.88 | 17.7; 0.9 | 6.9; 0.9 |
| Entries on a timer | 5.28; 12.9 | 3.10 | 18.3; 0.9 | 7.0; 0.9 |
| Unhurried syncs every 5 ms | 5.23; 11.6 | 2.91 | 17.9; 1.3 | 7.1; 1.3 |
| Every proposal compressed, which also costs the executors 0.8 | 5.03; 13.6 | 2.83 | 18.2; 0.9 | 6.9; 0.9 |
| Entries 0.65 ms apart, in place of 1 | 4.51; 10.4 | 2.43 | 18.9; 0.9 | 7.3; 0.9 |
| Eight messages in a row on each stream | 4.85; 8.9 | 2.79 | 17.6; 0.9 | 6.9; 0.9 |
| Entries at level -1 | 4.80; 10.4 | 2.63 | 17.4; 0.9 | 6.6; 0.9 |

Closer entries buy half a millisecond for 1.2 µs of the leader's time, and 1.7 of a deciding voter's. While builds shared the disk they had bought nothing. The wait comes first, so 0.65 ms is now the default. It has not been run on separate machines.

## What failed

All of these were switched within a run.

| Idea | Without | With |
| --- | --- | --- |
| Pinning each node's `core` to one processor | Leader 20.2, follower 8.9; p99 between nodes 8.5 ms | 17.4, 7.3; 10.4 ms |
| Entries 1.4 ms apart, which made a fifth fewer | Leader 16.8; the wait for an entry 0.26 ms | 16.5; 0.42 |
| Batches to the other followers every 3.5 ms | Follower 7.1 | 6.6, but Pending replies and reads would lag more |
| Eight messages in a row on each stream | Leader 17.4 | 17.4 |
| Entries at Zstandard's level -1 | Leader 17.4 | 17.4, and a log that is 11% larger |

Pinning shows what cold caches cost: up to a fifth. It was not kept, because a pinned thread waited two to five times as long for its processor.

## A slow link, and a slow hub

With only the leader's long links slow, straight copies were tried again several times a second, and for half of the time commits went by the west. `RelayTest` had passed because quick stretches hold more entries.
Now the leader keeps to hubs for a second, and ever longer, once the copies to all deciding voters are overdue. Its median there is 11 ms with 1.2 copies, where the new pacing alone gave 28 ms.

One slow hub passed for a collapse of the leader's own link, since hubs take turns and so every follower had gaps. The leader then put up with it for ten seconds. Only entries beyond all that a follower holds now count as queued at the leader.

## The slowest 1%

In one traced run, 5% of the writes had an excess over 12 ms, and they came in stretches of 0.1 to 1 s. Most of the worst stretches had a deciding voter's sync of 6 to 12 ms, where the median sync takes 0.3 to 0.5.
In the others every stage was slow at once, and single steps of the leader took 4 to 7 ms, so the machine was short of processors. Seven nodes flush at the same entry onto one disk. That this is the cause is an inference, as flushes were not stamped.

The longest wait was 155 to 171 ms in nearly every run. That fits one lost packet on a western link: the floor of 84 ms, one more round trip of 64, and the usual excess. No traced run had a stall of 100 ms that held up all regions, so **the one that release 0.2.0 once showed remains untraced.**

## The roofline, and what limits it now

**The leader's aim of 15 µs is missed, and the waits are only about at theirs.** Of the leader's 17.6 µs, sequencing took 4.4 before it was [made cheaper](sequencer-cost.md), Zstandard 2.7, the kernel 4.6 and TLS 1.4.
Those 13 µs are the floor for this number of messages, to which the log's writer adds 1. The prototype's leader had one proposer and two voters, and neither sequenced nor compressed. This one hears from six proposers and answers each of them every millisecond.

Going lower takes fewer proposals and watermarks, and each way to that lengthens the median: relaying a region's watermark, or letting it ride on the next entry. By the profile each would save about 0.7 µs. Neither was built.
The leader also still sends every entry three times, for the reasons in [packets at the peak](packets-at-the-peak.md).

Of a median of 5.3 ms in the east, 3.0 are between nodes: about 1.2 for two crossings with their jitter, packing and the emulator, 0.55 for the sync, and 0.4 for the entry. The other 2.3 are in the client, the client port's beat and the run.

## Wrong guesses

- **"The leader's cost is for each entry."** A fifth fewer entries saved 2%, and two fifths more cost 7%. It is mostly for each proposal, each answer and each byte.
- **"A load in percent says when a thread needs help."** A thread that is woken by every message fills its time at any rate, and so do three.
