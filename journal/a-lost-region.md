# A lost region at the peak

**Decided:** the feeds of a region that has lost its nodes go past the region that takes its writes. Feeds follow only lasting changes, and the rearmost has every other turn.
**Still holds:** yes.
**Superseded by:** nothing. It adds to [late feeds](late-feeds.md) and [spreading a backlog](spreading-a-backlog.md).

## The problem

In [the drill on seven machines](release-on-seven-machines.md#what-each-fault-cost), the leader's region went silent at 90,000 writes a second. Waits stayed long for 27 s, and events were 22 s late at p99. The musts are 8 and 3 s.

Seven nodes cannot be warmed up on five cores, and on 32 they have three each. So the trace had to come from seven machines.

## Method

`bench steady --full` ran at 90,000 a second on a million accounts, with four drivers and no archive. The three eastern nodes were frozen for 12 s. Each node printed its threads' processor time and its latest feeds every second. Each figure is one run, and the hosts withheld 0 to 55% of a node, differently in each.

## Where the time went

The first trace already had [the first fix to feeds](bugs/feeds-stay-on-a-silent-node.md). `recovery_s` was 31.5, the longest wait 9.5 s, and events were 7.8 s late at p99.

| Cores, of eight | A central node before | During the silence |
| --- | --- | --- |
| The client port and the executors | 0.5 to 1.0 | 1.1 to 1.6 |
| Feeds | 0 to 0.3 | 0.2 to 0.9 |
| The collector | Under 0.1 | **0.4 to 0.8** |
| The compiler | Under 0.1 | 0.3 to 1.4 |
| The record's index | 0.15 | 0.1 to 0.4, as it fell behind and read its rows from files |
| The whole process | 2.3 to 2.8 | 4.2 to 5.5 |
| Idle, after the kernel and the host | About 4 | About 1 |

- **The four nodes were out of processor time.** They committed little more than the load, so the election's backlog stood for 25 s, at the executors.
- **Commits stopped again and again, for 0.1 to 0.4 s.** Each of the four is needed for every commit. The central nodes spent 4 to 9% of their time in reaching safepoints, against under 1% before, and single monitors were held for up to 225 ms by threads without a core.
- **The collector ran without a pause.** With a backlog, 1.7 to 2.2 GB of the 3 GiB heap were in use after a cycle. The leader stalled 58 times for memory.
- **The return cost as much as the loss.** The leader read its log for each of the three nodes, on 0.6 cores for 10 s, and waits were long for 18 s more.
- **Only two feeds were late,** [those of the largest banks](bugs/largest-feeds-lose-ground.md). So the guess that all feeds fall out of the tail together was right only for release 0.5.0.

## Where a lost region's feeds go

A write from the east that goes to the west has about 90 ms of excess, so the two central nodes must take four fifths of all writes. An event that comes from the west is only about 45 ms later.

| Option | Outcome |
| --- | --- |
| With the writes, to the client's home | The first trace. One central node had up to 100 feeds |
| Leave a node that reports a high load | Not built. The load leaves out what the host withholds, and the move would come seconds after the backlog |
| The node ends a feed that loses ground | Not built. Raw clients would get new errors, and in a cluster that is busy as a whole feeds would go round |
| **While all nearer nodes are lost, take the nearest follower outside the home's region** | Chosen. It needs no message, and the feed moves once, before it has lost the tail |

When the region returns, the first of its nodes to catch up draws all clients. Their writes even out later, but feeds used to stay: in the client's model all 60 ended on one node. So a feed now follows any change of home that has lasted, unless that is to the leader. `FeedSeatsTest` has both rules.

## The runs on seven machines

All but the first also have the cheaper catching up of a returning region, and the last three have other changes to the client and to the lead. So they do not show what one change gains. In all but the first, the host of one western node withheld a third of it or more.
Three freezes fell at the end of the warm-up, and have no `recovery_s`.

| Build | The backlog is gone after, s | `recovery_s` | The longest wait, s | Events at p99, s |
| --- | --- | --- | --- | --- |
| Feeds leave a silent node | Not before the return | 31.5 | 9.5 | 7.8 |
| And go west | 8 | | 5.5 | No feed was seen 1.5 s late |
| The same with a heap of 6 GiB, and without the idle class | About 6 | | Not known | The same |
| All changes to feeds | 5 | 19.3 | 3.2 | 0.25 |
| The same, with a backlog from before, and two bad hosts among the four | 7 | 24.5 | 5.5 | 0.72 |
| The same with a heap of 6 GiB | 4 | | 2.1 | 1.6 |

**Events meet their must here. That for recovery is not shown,** and nothing was run again on 300 million keys.

In the last run the largest bank's feed was up to 2 s late for five seconds, on a western node with idle cores. It needs about 20 MB a second over a link of 64 ms that had been idle. I guess that the link was the limit, and did not trace it.

## In turn, on one machine

Seven nodes had three cores each of a quiet 32-core machine, and an archive. `bench failover --fault FREEZE_REGION --full --node-cores 3 --rate 40000 --accounts 200000` was patched to wake the region after 12 s, and to go on for 13 more. Both builds had the right floor. The later one also has the other changes of that day.

| | `e766aac2`, before | `2d9a7690` |
| --- | --- | --- |
| An event's delay at p99, s | 3.4, 3.4, 3.6 | **0.14, 0.38, 1.03** |
| `recovery_s` | 2.9, 2.3, 8.2 | 1.8, 3.5, 2.5 |
| The longest wait, s | 1.8, 1.2, 2.0 | 1.4, 1.5, 1.8 |
| The most feeds on one node | 126, 134, 135, on the central follower | 79 and 74, in the west |

Before, the east's feeds stood still for 4 s and then all went to one node. They were still there 13 s after the return. The gain in `recovery_s` is not shown.
In the second run of the later build a central node led, so it was that region which was frozen. In that run and the third, **events were 1.4 and 1.5 s late for a moment after the return,** as feeds went back to nodes that served but had no idle core yet.

A later run of `fe8b9342` on seven machines had the mended floor, on seed 1122. The hosts of two of the four withheld 29 and 44%. Its gap was 0.42 s, **`recovery_s` 22.5,** the longest wait 4.1 s, and events 0.30 s at p99. So the limit of 8 s is missed on such hosts, whatever the floor.

## What stands in the way

- **The driver's floor was wrong** in all runs on seven machines, [by 28 ms](bugs/floor-counts-lost-voters.md). In the fourth, the longest wait of each tenth of a second was 140 to 190 ms from the sixth second on, for floors of 48 to 96. So a calm second may have come then. That is a reading of the timeline, and none of them has the mended floor.
- **Each of the four nodes is in every commit,** so the worst host sets everybody's wait. With one bad host the mean wait stayed at 100 to 130 ms until the east was back, and with two at 150 to 230. The floors average about 70.
- **The first second and a half commit about a third of the load,** although the election takes 0.15 s after the lease. The compiler then takes over a core on every node. In two runs commits stopped again just after they had resumed, for 0.4 and 0.9 s. In the one that has a recording, the new leader's threads waited for monitors and for the JVM's handshakes.
- **The four commit at most 120,000 to 130,000 a second,** so a backlog of 100,000 takes three seconds more. The goal of 2 s is out of reach at this load.
- **The heap.** The last row had 9 to 21 safepoints on a node in 20 s, which took 10 to 40 ms in all. The fourth had 27 to 73, which took 90 to 170. The earlier pair differs as much. A node's budgets are all at their largest with 3 GiB, so a larger heap is only room for the collector. The default was not changed on two pairs that were not in like weather. It would cost 3 GiB, and twice the time to claim the heap at a start.

I first blamed [the idle class](idle-class.md) for the starved threads, since it stays on until only 6% of the cores are idle. The last run kept it and had few and short safepoints, so the heap explains them better.

## Feeds that read the log

One node had a million transactions in its log, and 180 feeds began within 90,000 of each other. It shared five cores of a busy machine with their clients. These are two warm rounds of each.

| | Half of the feeds are done after, s | The largest bank's | `feed-reader`, µs for each transaction |
| --- | --- | --- | --- |
| As it is | 6.1, 6.9 | 8.8, 9.5 | 13.1, 12.3 |
| Four threads in place of two | 5.6, 5.3 | 8.3, 7.9 | 14.5, 13.4 |
| Among feeds whose spans are decoded, the rearmost first | 8.9, 8.9 | 9.0, 9.0 | 10.9, 10.9 |
| The largest bank alone | | 3.7, 4.0 | 2.8, 2.9 |

Neither change was kept. **All 180 feeds on one node gain on the peak by only a fifth,** so the cure is to keep them in the tail, and apart.
The profile is flat: 36% makes the events, 21% asks about grants again for each page, 16% decodes and 7% routes. The client port takes another 3.5 µs to write the pages.

## A comparison that failed

Six runs of seven nodes with three cores each, on one 32-core machine, were to time each change to the client by itself, at 45,000 and 55,000 a second. Four were overloaded before the fault, and show nothing. Those were just the four whose client jar had been swapped by hand, and their host withheld the most. I do not know which was the cause.
The two with both changes had events 1.3 and 4.5 s late at p99, the second only after the return. Neither reached a calm second.
