# Sharing a region's clients by headroom

**Decided:** a leader counts as being as busy as its sequencer, and a node that commits later than its neighbour counts as busier. A leader with two neighbours still takes no clients. A backlog overflows no farther than the next region.
**Still holds:** yes. The aims of half 0.2.0's excess p99, 0.4 of its median and twice its capacity [were not reached](#beside-020).
**Superseded by:** nothing.

## The questions

One machine cannot hold seven nodes above 90,000 writes a second, and has no limit for each node. So seven 8-core servers and four drivers must answer these:

1. In which stage do the slowest 1% of a market close wait?
2. Which node and which thread limit the rate, and does that change when clients follow each node's headroom?
3. What limits the rate at which a silent leader's backlog is worked off?

[An election's backlog](election-backlog.md) answers the third.

## Method

Machines and links were as in [the earlier runs](packets-at-the-peak.md#method), with 300,000 to a million accounts. A throw-away patch timed each stage five times a second, and changed variants every 3 or 4 s within a run.
Every balance and 1% of the banks' rows were checked, replicas were not compared, and no run found a violation. **Each visit had other machines, which differed by up to half in speed, so compare only within a table.** Pairs are the median and p99 in ms.

## Where a write waits at 90,000 a second

The excess of this run was 8.8; 25.

| Stage, for an eastern bank | On the follower that is audited | On its neighbour |
| --- | --- | --- |
| From arrival until the proposal leaves | 0.5; 5.9 | 0.8; 4.2 |
| Until the leader's answer is back | 3.5; 10.6 | 3.3; 8.8 |
| The leader's commit, less the link's 20 ms | 2.0; 5.2 | The same |
| From settling until the event loop has it | 0.2; 6.5 | 0.3; 3.6 |
| A read, which is one round trip from the bank | 2.9; 12.7 for both | |

So the two round trips inside the region are two thirds of the median and most of the tail. TCP saw 0.8 ms for one at best, and 4 ms on average under heavy load, as packets pass through a tunnel on each machine.

| Tried, to send fewer packets | Excess |
| --- | --- |
| As it is | 8.8; 25 |
| A beat of 2 ms | 10.2; 27 |
| That, and clients that rest for 1.5 ms | 11.9; 35 |

## Letting the leader take clients

That would save eastern banks one of those round trips, and the leader has three or four idle cores. **It made everything worse.**

| Eastern writes that go to the leader | At 90,000 a second: excess | The leader's commit | Offered 200,000: the rate | Wait for the sequencer |
| --- | --- | --- | --- | --- |
| None | 9.9; 25 | 22.5; 27 | 212,000 | 0.4; 29 |
| About a quarter | 10.1; 31 | 22.9; 37 | 178,000 | 23; 60 |
| All | 14.8; 48 | 25.6; 49 | | |

Idle cores were the wrong measure. The sequencer is one thread, and was 76% busy before the leader took any client. The leader's own runs cost that thread half as much again as a follower's, it also did the proposer's work for them, and it waited for a core behind the new executors.

Each of the three has since been changed, as a leader must serve clients once its neighbour is lost: its plain runs are proposed as bytes, another thread answers them, and [its core threads go first](idle-class.md). None was timed by itself, and the table was not run again.

## A slow neighbour

In one run a host withheld 0.8 cores from one eastern follower. Its clients waited 38; 62, and its neighbour's 32; 47. Their loads were 45 and 34, which is about the difference that clients ignore.
So a node now also says how long its writes take, and 0.15 ms weighs as much as one point of load.

## Detours

At 200,000 a second, eastern clients whose own nodes were full sent a tenth of their writes through the west. That adds 128 ms to a write which had waited 50, and by itself fails a step of `bench capacity`.

## The leader's packer

At 90,000 a second the leader's `core` is about 77% busy, and takes no helper below 92%. In two runs, forcing the packer on took the excess from 10.9; 19.3 to 10.2; 16.5 and from 11.8; 19.2 to 10.8; 17.2, as median and p90. The p99 did not clearly move.
It cost the leader 8 to 18% of a core, so the threshold stayed. Giving the packer only the entries above 24 KB gained nothing.

## What a served write costs, and what was not built

At 40,000 a second on one machine, the busiest follower took 37 µs for each transaction of the cluster: 9.3 on its event loop and 7.0 on its executors. The loop's profile is the kernel 34%, TLS 14%, Netty 19% and our code 25%.
Driving TLS and HTTP/2 ourselves, as the client does, might save a seventh of the loop. It would need a second server beside Armeria's on the same port, and was not built.
On three nodes the executors took as long for the example's jar as for the ledger: 17.1 and 17.3 µs.
In one pair of runs with that jar, on three nodes at 15,000 a second, the leader took 91 µs for a transaction and the busier follower 73. Those of 0.2.0 took 130 and 86.

## Beside 0.2.0

Commit `732f44db`, without the patch, took turns with 0.2.0 on one set of machines. Both had 2 million accounts, and the new driver and client. These are all the runs that were made there.
**The hosts withheld up to three cores of some servers,** differently in each run and for both releases.

| `market-close`, 30 s at 90,000 a second | `732f44db` | 0.2.0 | Ratio of the medians |
| --- | --- | --- | --- |
| Excess p50, ms | 15.8, 12.6, 11.0 | 20.1, 14.9, 16.9 | 0.74 |
| Excess p99, ms | 63, 43, 33 | 47, 35, 48 | Level |
| A read's median, ms | 3.5, 3.5, 2.7 | 4.0, 3.1, 3.0 | Level |
| The leader's time for a transaction, µs | 22.3, 21.6, 19.6 | 26.6, 23.0, 23.6 | 0.91 |
| A follower's | 26.5, 26.8, 24.9 | 31.0, 30.9, 30.6 | 0.86 |
| Bytes that the leader sends for one | 736, 739, 740 | 246, 244, 243 | 3.0 |

`capacity` stops at the first step whose p99 reaches 100 ms. Steps lasted 10 s.

| Run | 120,000 | 150,000 | 180,000 | Cores withheld from the leader in the last step |
| --- | --- | --- | --- | --- |
| 0.2.0 | 29; 82 | 44; 147 | | 1.2 |
| `732f44db` | Not run | 32; 211 | | 0.8 |
| Again | 54; 129 | | | 2.8 |
| Again | 34; 88 | 24; 86 | 31; 102 | 1.2 |

So these runs show no gain in capacity. Every step committed its rate, and every server had cores idle. The withheld time probably set the tails, which only machines with cores of their own could confirm.
In the two worst runs the leader sent only 469 and 292 bytes for a transaction, so it was using relays for much of the time. Whether that helped or harmed was not examined.

## Wrong guesses

- **"The two followers beside the leader limit the rate."** They did, but mostly because they relayed the log and their threads [waited for cores](idle-class.md). With both mended they had 2.7 cores idle on the fastest machines, where the sequencer was the limit. On slower ones they still fill first.
- **"TCP's windows hold the proposals back."** `ss` showed windows ten times what was in flight.
- **"A follower need not read the counters, as the leader checks them."** That is 18% of an executor's time. But the leader looks only at the window, and takes older values from the run. Reading them there would load the one thread that is full, so it was not built.
