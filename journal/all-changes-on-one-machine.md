# All the speed changes together, on one machine

**Decided:** the sequencer's inner loop stays as it is. Messages cost the leader far more.
**Still holds:** yes.

Each table is from one idle 32-core virtual machine, with seven nodes and the variants in turn. No run found a violation. Times by thread are µs for a transaction of the cluster.

## Before, at `9a3c2791`

These runs had 100,000 accounts and 25 s of warm-up, or 8 s for `bulk`. The host withheld time in the first run of each row.

| Scenario | Excess p50; p99 in ms, or the rate | Leader | Busiest follower |
| --- | --- | --- | --- |
| `steady` at 40,000, release 0.2.0 with its own driver | 21.6; 109, 9.9; 18, 9.8; 17 | 49, 46, 46 | |
| `steady` at 40,000 | 8.8; 39, 7.6; 18, 8.6; 30 | 49, 45, 49 | 60, 55, 59 |
| The same with `--full` | 13.5; 64, 9.0; 30, 11.6; 53 | 48, 49, 49 | 75, 71, 75 |
| `steady` at 90,000 | 291; 15,917, 309; 15,852, 204; 10,527 | 37, 38, 30 | 42, 42, 41 |
| `bulk`, release 0.2.0 | 218,000, 211,000, 233,000 | 14, 16, 14 | |
| `bulk` | 177,000, 204,000, 193,000 | 15, 14, 15 | 20, 19, 20 |

At 90,000 a second the record's indexer took 9 to 10 µs in place of 3 on most nodes that were reported. That led to its [catching up from the log](after-the-log.md).

In `bulk` the leader's `core` took 4.5 to 5.1 µs, which fills a thread. We guessed that the sequencer was to blame. In a profile it was under half of that thread,
and a fifth under `steady`, with no method above 7%. The rest was spent for each entry and message.

## After, at `9653f830`

The `docs/performance.md` of release 0.4.0 has the commands. The warm-up was longer than above, so compare only within a table.

| Scenario | Excess p50; p99 in ms, or the rate | Leader | Busiest follower |
| --- | --- | --- | --- |
| `steady`, nodes of 0.2.0 | 10.1; 50, 9.3; 16, 9.6; 16 | 46, 42, 44 | 56, 52, 57 |
| `steady` | 6.4; 31, 6.4; 15, 6.7; 16 | 44, 43, 43 | 44, 40, 41 |
| The same with `--full` | 7.6; 62, 7.7; 24, 8.0; 24 | 46, 46, 46 | 50, 51, 52 |
| `bulk`, release 0.2.0 | 236,000, 231,000, 253,000 | 13, 15, 13 | |
| `bulk` | 258,000, 276,000, 270,000 | 12, 12, 13 | 16, 15, 16 |

| Threads, in the second run of `steady` | Leader, 0.2.0 | Leader | Busiest follower, 0.2.0 | Busiest follower |
| --- | --- | --- | --- | --- |
| `core`, its relief and the peers | 22.4 | 26.0 | 9.9 | 8.7 |
| The log's writer | 3.8 | 1.2 | 3.0 | 1.2 |
| Drain, flush, index and compaction | 8.5 | 10.3 | 8.6 | 10.5 |
| The client port, executors and readers | | | 25.3 | 15.6 |

**The follower's gain is nearly all in serving clients.** The leader spends more on messages than in 0.2.0, as entries are twice as frequent, which is what shortens the median.
Its relief thread was at work in all three runs, although one thread had carried this rate for 20 to 21 µs, and the two take 24. The store costs 2 µs more than in 0.2.0, which is the record's new index.

## With cheaper messages, the new write buffer, record files and receipts, at `13847181`

The commands are the same. The host withheld 91 s during the first runs of 0.2.0 and of `bulk`, and at most 14 s in the others.

| Scenario | Excess p50; p99 in ms, or the rate | Leader | Busiest follower |
| --- | --- | --- | --- |
| `steady`, nodes of 0.2.0 | 10.5; 35, 9.8; 18, 9.4; 17 | 46, 45, 43 | 60, 57, 53 |
| `steady` | 5.8; 12.4, 5.6; 11.4, 5.2; 11.0 | 35, 35, 32 | 40, 37, 36 |
| The same with `--full` | 6.5; 15, 7.1; 84, 6.2; 13 | 35, 36, 33 | 42, 48, 43 |
| `bulk`, release 0.2.0 | 224,000, 253,000, 213,000 | 14, 13, 16 | |
| `bulk` | 263,000, 282,000, 301,000 | 11, 11, 11 | 17, 16, 15 |

The leader's `core` now takes 18.5, with no relief thread. Drain, flush and index take 5.5, where 0.2.0's drain and flush take 8.1, and the receipts' tree adds 1.1.

A follower's return after 200,000 missed writes had [once seemed slower](front-beat.md). With the start caches off for both releases, one pair on ten cores took 4.7 s against 4.8 for 0.2.0.
