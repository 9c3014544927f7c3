# A lost region at the peak

**Decided:** the feeds of a region that has lost its nodes go past the region that takes its writes. Feeds follow only lasting changes, and the rearmost has every other turn.
**Still holds:** yes.
**Superseded by:** nothing. It adds to [late feeds](late-feeds.md) and [spreading a backlog](spreading-a-backlog.md).

## The problem

In [the drill on seven machines](release-on-seven-machines.md#what-each-fault-cost), the leader's region went silent at 90,000 writes a second. Waits stayed long for 27 s, and events were 22 s late at p99. The musts are 8 and 3 s.

Seven nodes cannot be warmed up on five cores, and on 32 they have three each. So the trace had to come from seven machines.

## Method

`bench steady --full` ran at 90,000 a second on a million accounts, with four drivers and no archive. The three eastern nodes were frozen for 12 s. Each node printed its threads' processor time and its latest feeds every second. Each figure is one run, and the hosts withheld 0 to 50% of a node, differently in each.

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
- **Commits stopped again and again, for 0.1 to 0.4 s.** Each of the four is needed for every commit. The central nodes spent 4 to 9% of their time in reaching safepoints, against 0.2% before, and single monitors were held for up to 225 ms by threads without a core.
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

The second and third also have the cheaper catching up of a returning region, so they do not show what one change gains.

| Build | The backlog is gone after, s | The return: the longest p99 wait of 5 s | Events |
| --- | --- | --- | --- |
| Feeds leave a silent node | Not before the return | 7.2 s | 7.8 s late at p99 |
| And go west | 8 | 1.9 s | No feed was ever seen 1.5 s late |
| The same with a heap of 6 GiB, and without the idle class | About 6 | 0.9 s | The same |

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
