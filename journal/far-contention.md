# Contention over long links

**Decided:** a race window is corrected once in a round trip, from what the identity had unanswered. A contended call still runs on its follower first. A long rerun has its quiet keys read ahead.
**Still holds:** yes.
**Superseded by:** [contention on real nodes](contention-on-real-nodes.md), for the length of rows, for pulses, and for the switch that sent calls straight to the leader.

## The problem

A third of the calls read and rewrote skewed keys, and the largest bank was far from the leader. At 40,000 writes a second on separate machines,
0.2.0 then had a wait p99 of 3 to 8 s with no fault, and of minutes after a slow disk. Half of every node's cores were idle.

`bench` could not make that traffic. Its largest bank was always beside the leader, and its rewrites read only what they wrote. `bench contended` now
can, and checks that its calls are serializable by replaying them in the order of their IDs. The first hard run showed the fault: on three nodes at
14,000 a second, the largest bank had an excess p99 of 13.9 s, and its backlog of 90,000 writes did not shrink.

## The cause

It is the [race window](crowded-leader.md), in two ways.

1. **It counted the writes on the link.** Its floor of four gives a bank beside the leader about 2,000 writes a second, and one that is 130 ms away 30.
2. **It made a correction for each answer.** A far bank has 1,500 answers on their way, which all bring the same old news. The window closed fully, the leader ran dry, and
   the window took nine round trips to open. The backlog then overshot, and closed it again. So the leader was idle for most of the time, and a backlog kept itself alive.

Two more gates turned a count into a rate. An identity could await only 256 calls that the leader alone can run, which is 2,000 a second over 130 ms. And the limits on
the link and on floods fell whenever a sender was quiet, and took several round trips to rise again at each pulse.

## A model

`ModelLeader` puts a follower's real gates before a model of a leader, in virtual time, and a trial takes a second. A bank offers 12,000 writes a second, of which a third
lose. The leader can rerun three times that many. *Pulse* is the longest excess when the rate swings between 8,000 and 24,000. *Drain* is the time to work off a stall of 5 s, for which a leader that never paused needs 2.4 s.

| Rule | Pulse, ms, at round trips of 2, 20 and 130 ms | Drain, s |
| --- | --- | --- |
| As in 0.2.0 | 13; 532; 4,088 | 4.2; not in 30; not in 30 |
| Writes on the link come on top of the window | 13; 25; 190 | 3.0; 4.1; 6.6 |
| **One correction in a round trip, and limits that fall only when there is a queue** | 0; 0; 21 | 3.5; 4.0; 4.9 |

The last row's two changes were not measured apart. I had expected the second row to be the whole cure. The model showed that it still swung, and with calls of 4 KB in place of 1.5 its drain took 17.7 s, against 8.2 s for the last row.

The window is now the number that were unanswered when the answered write started, scaled toward a line of 30 ms at the leader and toward a limit on its core thread's use.
That limit is 70% for a storm, as before, and rises as the leader runs less of an identity's writes. It is why a drain is slower than the ideal. At first any hold under 20 ms
allowed a fourfold burst. The simulator's crowd of 20,000 then kept 1,206 calls under way, where its test allows 1,000, and I blamed that burst. The room now fades as the line grows, but that was the wrong cause: the count came back as 1,599.

The 256 awaited calls now grow with the round trip, by 256 for each 8 ms beyond 20. Growing from zero, they were what let that crowd in. At 256 for each 25 ms, the model's far backlog drained too slowly. The fixed count had also bounded the leader's memory for [large results](bugs/large-results-drop-forwarded-writes.md), so the leader now keeps that bound itself.

## On real nodes

All are single runs on 50,000 accounts and documents, so only large differences count. Those that finished found no violation.

Three nodes and the driver shared eight cores, at 14,000 a second with Zipf 1.1 and 35% from one western bank. The cores were nearly full, and each run's backlog came from its cold start.
The first row is from a slightly earlier commit, in which executors did not yet take writes in batches, and had 4 s less of warm-up.

| | Excess p50; p99, ms | Backlog after 30 s | The leader's runs for a call | Executors' and reruns' µs a write: leader; follower |
| --- | --- | --- | --- | --- |
| The old window | 162; 13,804 | 93,131 | 1.02 | 28; 25 |
| The model's second rule | 49; 1,385 | 2,716 | 1.07 | 31; 31 |
| The same, and straight to the leader | 85; 7,959 | 40,955 | 1.63 | 44; 17 |

Seven nodes on 16 cores held 12,000 a second at an excess p50 of 22 ms and a p99 of 260, with the second rule and reading ahead. The leader made 0.59 runs for each call.

**On 32 cores that code did not hold 30,000 a second.** It committed 16,000 to 24,000, with the machine's cores full. Three of six runs were cut off after 62 s with under 15 s of load, probably because their 8,000 to 10,000 connections were slow to open.

The final rule has not been timed on real nodes. With it, `drill grey` ran once, on three nodes at only 1,000 a second: every write was done within 5 s, and waits were usual within half a second of each fault's end.

## Where a contended call runs

`LossRates` sends a procedure's calls straight to the leader once over half of its runs from a follower lose, and still tries one in sixteen. I expected that to spare the leader, since
the follower's run is nearly always stale. It does the opposite. The stale run tells the leader which keys to reserve, so one rerun is enough. Without it the leader makes a first run
to find them, which mostly loses to the other calls of the same millisecond.

The evidence is thin, and split. With Zipf 1.1 on three nodes, the follower first was far better, as the table shows. In the one pair that ran on 32 full cores, with Zipf 0.85, going straight reached 36,000 a second and running first 24,000.
The default stays with the way that costs the one leader less, since real followers have cores of their own. `-Dtidemark.straight=true` chooses the other.

## The roofline: one row

With skewed keys every waiting call shares some key with another, so a backlog runs as one row on one thread. `RerunBench 100000 1.0 300 40000` times that in one process.
These are two warm passes of each, on a machine with a load average of 40:

| µs of processor time a call | In the row | In the sequencer | Calls a second, at best |
| --- | --- | --- | --- |
| Before | 58, 60 | 16, 16 | 13,000 |
| With `ReadAhead` | 40, 38 | 18, 15 | 18,000 |

`contended` needs up to 10,000 a second, and twice that in a pulse. Most of the row's time went on reading quiet keys from RocksDB, which needs no order. Up to three helpers now fetch those
into the rerun's snapshot. With one for every 32 keys they took 10 µs a write on a leader that had no backlog, so there is now one for every 64. The table has the former.
Rerun threads also ask the kernel for short turns, as the other threads of the write path do. That was not measured.

## What is left

- A row and the sequencer take turns. Letting the next row start on the last one's predicted writes would take the sequencer's third out of the limit.
- Credit is split equally among nodes, and an identity gets half of a node's. With seven nodes that is about 35 MB a second over 130 ms, for one bank through one node.
- `hot-keys` and `overload` were not run again with the new rules. Only their tests in the simulator were.
- Nothing here was run under real loss, where TCP's window shrinks.

## The crowd's test charged the disks to the crowd

At 8e552239, `WritePathTest`'s crowd made another identity's median wait 1.24 times the usual, where 1.2 is allowed. We first suspected the new window, and then the direct copies.
But one simulated sync in twenty stalls, and only a busy cluster syncs often enough for nine probes to meet that.

| Load, on seeds 1 to 24 | Ratio | Seeds over the limit | Probes over 56 ms, of 216 |
| --- | --- | --- | --- |
| The crowd | 0.91 to 1.24 | 1 | 45 |
| No crowd, and one plain write every 5 ms | 0.93 to 1.36 | 1 | 59 |
| The crowd, on disks that never stall | 0.93 to 1.09 | 0 | 0 |

The test now uses disks that never stall, with the same seed, load and limits.
