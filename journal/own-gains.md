# Each speed change of 0.5.0 by itself, and each stage beside its floor

**Decided:** nothing was removed. Five changes show no gain on whole nodes, and are named below.
**Still holds:** yes.
**Superseded by:** [Deleting what showed no gain](deleting-unproved-gains.md), for the decision.

## The problem

Many changes to the write path since 0.4.0 had been timed only in a replay, in one pair, or together with others. Most are worth under 1 µs of a follower's 21, and like runs differ by more than that.

## Method

Runs were on otherwise idle virtual machines of 32 AMD EPYC cores, with BBR and loopback's MTU. Each checked every balance and payment rows, and none had a violation. Only the first compared digests.
µs are for a transaction of the cluster. *Steal* is the share of time that the host withheld, and was under 1% unless it is named.

A throw-away build of `e22497e0` had a switch that knocks out each of twelve changes. Three runs with each switch would have shown little, so they were timed in twelve pairs of runs of [the rig](rig.md), from seed 920101.
A pair shares its seed, and **each change is on in one run of every pair and off in the other.** The pairs follow a Plackett-Burman design, so any other change is on equally often on both sides.
A gain is thus the mean over builds that have about half of the other changes, and may differ in the whole build.

After 15 s of warm-up, a run played 150,000 a second for 7 s, 90,000 for 8 s, and an overload of 240,000 for 6 s. No compaction falls into so short a run.
The seventh pair had 3.7% and 1.4% steal, with a p99 of up to 226 ms at 150,000, and is left out. So each figure has eleven pairs, and may hold an eleventh of each other change's gain.

## Twelve changes

Each figure is the mean of with less without. **Bold ones lie outside their 95% interval,** and all others are within the noise. Among so many, a few are bold by chance. The compiler's time is left out.
*Pace* is the cluster's rate under the overload, had all banks been served as the measured follower's were.

| Change | Knocked out by | At 90,000: excess p50; p99, ms | At 150,000: p99 | µs on the leader; the follower | Overloaded: those µs | Pace, thousands |
| --- | --- | --- | --- | --- | --- | --- |
| [Unfetched counters](unfetched-counters.md) | Opening no slot | -0.3; -0.8 | 0 | -0.5; -0.7 | -0.3; -0.5 | +15 |
| [One look-up of an ID](rows-in-their-batches.md) | All four | 0.0; -0.7 | -1 | +0.1; -0.8 | +0.1; -0.2 | +2 |
| [The stretch](stretched-beats.md), or larger batches under load | None at any load | 0.0; +0.8 | +2 | +0.5; 0.0 | 0.0; -0.4 | +11 |
| [Priorities](commit-path.md), which put background work last | Never being busy | -0.4; -0.8 | **-10** | +0.3; +0.5 | +0.2; +0.4 | -11 |
| [Buffers of 512 MiB](write-buffer-size.md) | 256 MiB | 0.0; 0.0 | +1 | **-1.0;** -0.6 | **-0.8; -0.7** | +11 |
| [No beat on a roomy node](runs-in-stages.md), with its shorter rest | No cores to spare | **-1.0; -3.6** | +2 | 0.0; **+1.1** | -0.4; -0.2 | +5 |
| [The packer from 48 transactions](commit-path.md) | Only by load | -0.8; -2.1 | -2 | -0.5; -0.5 | -0.3; -0.3 | +1 |
| [A beat of eight writes](stretched-beats.md) | 1 ms | -0.5; -0.8 | -1 | -0.2; +0.1 | -0.5; -0.2 | +13 |
| [Telling the watermark first](commit-path.md) | The entry first | 0.0; -0.4 | +4 | +0.5; +0.4 | +0.3; -0.1 | -4 |
| [The drain in short turns](even-work.md) | One burst | +0.1; -0.1 | +1 | +0.5; +0.5 | 0.0; +0.2 | -12 |
| [The quick level within a region](runs-in-stages.md) | The thorough one | +0.2; +0.3 | -4 | 0.0; +0.1 | +0.1; +0.2 | -7 |
| [Scanning in stages](runs-in-stages.md) | No stages | 0.0; -0.5 | -4 | 0.0; +0.2 | -0.3; -0.3 | +10 |
| *The interval, at most ±* | | 1.0; 3.1 | 9 | 1.0; 1.3 | 0.8; 0.8 | 22 |
| *The range of the 22 runs* | | 4.3 to 6.9; 12 to 21 | 19 to 53 | 16 to 19; 19 to 25 | 16 to 19; 19 to 22 | 138 to 204 |

**No change's gain in rate is resolved.** Three runs with all changes had paces of 198,000, 227,000 and, with 5% steal, 141,000. The threads that a change touches show more. These are means and ranges, picked after the runs:

| Change | Figure | Without | With |
| --- | --- | --- | --- |
| Unfetched counters | Executors at 150,000, µs | 5.4 (5.0 to 6.1) | 4.5 (3.9 to 5.0) |
| One look-up | The same | 5.2 (4.5 to 6.1) | 4.6 (3.9 to 5.2) |
| The stretch | The port, overloaded | 3.7 (3.5 to 4.0) | 2.7 (2.5 to 2.9) |
| | Its price: excess p50 at 150,000, ms | 7.5 (6.6 to 9.1) | 8.7 (7.2 to 10.7) |
| Priorities | Excess p99 at 150,000 | 36 (30 to 53) | 26 (19 to 36) |
| Larger buffers | The follower's flush, overloaded, µs | 2.7 (2.4 to 3.1) | 1.7 (1.2 to 2.2) |
| No beat | Excess p99 at 90,000, ms | 17.6 (14.3 to 20.9) | 14.0 (12.5 to 16.2) |
| | Its price: the follower at 90,000, µs | 23.8 (22.4 to 26.1) | 26.6 (24.6 to 31.0) |
| The packer | Excess p50 at 90,000, ms | 5.7 (4.6 to 6.9) | 4.9 (4.3 to 5.9) |
| | The leader's `core` there, µs | 9.0 (8.7 to 9.2) | 7.9 (7.3 to 8.4) |
| | Its price: the packer there | 0.4 (0.1 to 1.1) | 3.0 (2.9 to 3.2) |

- **The shorter wait at 90,000 comes mostly from two changes.** No beat costs the follower 2.8 µs, and the packer costs the leader 1.6 in those two threads. That may be why neither node is cheaper than 0.4.0 at that rate. The packer's gain is at the edge of its interval.
- The buffers' figure is rough, as a step holds only a few flushes. At 90,000 the flush took 3.0 µs with them and 1.8 without, presumably by where the flushes fell.
- The priorities are those that 0.4.0 has on a machine of its own, and lacks on the rig. So that part of the rig's gain does not carry over to separate machines.

### Five that show no gain

| Change | What was seen |
| --- | --- |
| Telling the watermark first | A median of 5.25 ms with and without. The leader's `core` at 150,000 went from 5.5 to 6.1 µs |
| The drain in short turns | No shorter p99. The drain at 90,000 went from 2.84 to 2.96 µs |
| The quick level within a region | The executors 4.85 to 4.97 µs, within the noise |
| Scanning in stages | The executors 4.98 to 4.84 µs, and 4.56 to 4.72 when overloaded |
| A beat of eight writes | A median of 4.8 to 4.7 ms where the node may drop its beat, as it now does. Where it may not, 6.1 to 5.3. So it can only matter to thinner streams, which were not run |

The gains that their pages claim are smaller than these intervals, so this does not refute them. The first two seem to have a price, and are the first to try removing.

## Record rows in their batches

`776332d3` ran against its parent three times in turn, from seed 930101: 120,000 a second for 12 s, then 90,000 for 8 s. The first pair had 3.5% and 1.1% steal. Here and below, µs include the compiler.

| | Before | After |
| --- | --- | --- |
| The follower at 120,000, µs | 37.5, 27.6, 26.0 | 31.1, 25.7, 24.5 |
| Its indexer | 1.89, 1.38, 1.34 | 1.27, 1.04, 1.02 |
| Its `core`, with its relief | 4.26, 3.72, 3.64 | 4.13, 3.46, 3.35 |
| The leader | 27.2, 21.9, 21.9 | 25.1, 21.9, 19.6 |
| Its `core`, with its relief | 7.1, 6.7, 6.7 | 7.9, 6.5, 6.8 |
| Excess p99 at 120,000, ms | 3,998, 45, 35 | 119, 26, 41 |
| Excess p50; p99 at 90,000 | 11.1; 37, 7.5; 22, 7.3; 22 | 8.1; 25, 7.5; 24, 6.7; 19 |

The follower gains 1.5 to 1.9 µs in the quiet pairs, of which only 0.6 lies in the threads that changed. The leader's step and the waits show nothing.

## Two changes to feeds

[Both](cost-of-everything-on.md) were suspected of gaining nothing. Each was knocked out of `e22497e0`, three times in turn.

| Waking once a round: `rig --full --rate 130000 --seconds 15`, seed 930201 | Without | With |
| --- | --- | --- |
| The follower's `feed`, µs | 2.87, 2.65, 2.63 | 2.47, 2.26, 2.39 |
| The whole follower | 31.3, 29.4, 29.5 | 28.5, **34.0,** 28.2 |
| Excess p50; p99, ms | 16.5; 93, 13.1; 41, 12.7; 46 | 9.9; 31, **20.0; 119,** 9.7; 31 |
| An event's delay at p99 | 109, 76, 75 | 81, **4,260,** 76 |

It gains about 0.25 µs in `feed`. **In one run of the unchanged code, feeds fell behind the tail,** their readers took 3.8 µs, and the rate did not hold. The cause was not traced, so the whole node's gain is not shown.

| Feeds leave the leader: `steady --full --rate 50000 --accounts 100000 --seconds 10`, seed 930401 | Without | With |
| --- | --- | --- |
| The leader's `feed` and `tail`, µs | 3.4, 2.0, 2.0 | Under 0.3, 0.6, under 0.3 |
| The whole leader | 47.6, 42.3, 44.3 | 40.1, 41.1, 37.3 |
| The same without its compiler | 41.5, 37.6, 38.0 | 36.0, 35.7, 33.7 |
| The busiest follower | 55.9, 49.8, 49.0 | 54.2, 49.4, 53.2 |
| Excess p50; p99, ms | 8.2; 19, 7.2; 16, 7.0; 20 | 8.3; 20, 7.0; 20, 6.8; 15 |

The leader gains 2 to 5 µs, so that suspicion was wrong. The waits are the same at this rate.

## The other changes

| Change | Its own figure |
| --- | --- |
| [Keys as words, and counters as numbers](step-cost.md) | Three pairs on the rig: 0.6 to 0.7 µs of the leader's `core` at 90,000 |
| [Files of values](value-files.md) | Only against 0.4.0, on `kv` |
| [Merges in Java](own-merges.md), and the larger first level | Only in a replay. Whole nodes need runs of several minutes |
| [The indexer's arrays](engine-cost.md), the proposals' arrays, cheaper runs, heads and gets | Only in replays and profiles |
| [The long tail](long-tail.md), [late feeds](late-feeds.md), [lossy links](lossy-links.md) | Not timed again. See their pages |

## Each stage beside its floor

These are the two quiet runs with all changes, seeds 920120 and 920121. The floors are the estimates of the pages that are linked, partly from faster processors, and none has been reached. The distance is for the overload.

| Stage | At 150,000, µs | Overloaded | Floor | Distance |
| --- | --- | --- | --- | --- |
| The leader's `core`, with its relief | 5.5, 5.4 | 5.6, 5.6 | [0.3 to 0.45](step-cost.md) for the sequencer's misses of the cache. Its sockets and consensus have no estimate | 4 times, for the sequencer in a replay |
| The leader's packer, which also sends | 3.1, 3.1 | 2.6, 2.4 | [1.1](step-cost.md), for Zstandard | 2.3 |
| The follower's client port | 5.7, 6.0 | 2.6, 2.7 | [45% of it](stretched-beats.md), for the kernel, TLS and signatures | 2.2 |
| Its executors | 4.2, 4.0 | 4.6, 4.4 | 0.85: [3 µs](runs-in-stages.md) for each of 28% of the writes | **5** |
| Its `core`, with its relief | 3.4, 3.2 | 3.1, 3.2 | 1.05: [0.6 to apply](replica-cost.md), and [0.45 to expand](commit-path.md) | 3 |
| Its drain and flush | 5.3, 4.1 | 5.3, 4.8 | [2.5](engine-cost.md) | 2 |
| Its indexer | 1.1, 0.8 | 1.2, 1.1 | [0.6](engine-cost.md) | 1.9 |
| Its tree | 0.85, 0.84 | 1.6, 1.4 | [0.55](engine-cost.md), for SHA-256 | 2.7 |
| Its log's writer and collector | 0.85, 0.5 | 1.1, 0.7 | No estimate | |
| Compaction | None yet | | [0.07 for a row](own-merges.md), which takes 0.21 | 3, in a replay |
| **The follower, without its compiler** | **22.7, 20.5** | **20.0, 18.9** | **6.8** | **2.9** |

The follower's cores were 93 to 94% busy in the overload and the leader's 81 to 88%, so the follower ends the rate. Its executors are farthest from their floor.
At 90,000 the median excess was 4.3 and 4.0 ms. The way between the nodes alone has [a floor of 1.7](commit-path.md).

## A wrong turn

I first fitted all twelve gains at once, by least squares. Without the seventh pair that has no single solution, and adding the runs with all changes spread their noise over every gain. The plain differences within pairs need no model.
