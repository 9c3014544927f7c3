# The window: version chains in append-only generations

**Decided:** the window keeps version chains in append-only generations, and not an immutable tree.
**Still holds:** yes.
**Superseded by:** [rows in their batches](rows-in-their-batches.md), for record rows.

**Problem.** Every write on every replica goes through the window: six for each transfer, over half
a million a second at the burst. It must serve snapshots without locks, tell the sequencer what was
written since a version, scan in key order, and undo 60,000 versions in milliseconds.

## Candidates

Both cut the window into *generations* of 131,072 writes. Memory is released a generation at a time,
and a rollback lowers each generation's limit. They differ inside a generation.

| Candidate | Commit | Inside a generation |
| --- | --- | --- |
| Chains | `2aae8fc` | A hash table over versions packed into large byte arrays. No order is kept: a table's keys are sorted by the first reader that scans it |
| Tree | `aafe551` | An immutable treap whose root is swapped at each batch. A batch changes its own nodes in place |

## Measurement

```sh
mvn -q -pl store -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java @conf/node.options -Xms4g -Xmx4g \
  -cp store/target/classes:store/target/test-classes:$(cat store/target/classpath) \
  io.tidemark.store.bench.WindowBench 2000000 500000
```

Transfers with the reference skew over 2 million accounts, on RocksDB, in batches of 50, with the
watermark 2,000 versions behind. This comparison used G1. Ranges are over three passes of 500,000 in
one run. The machine was shared: its load average was 5 to 11 for chains and 14 to 23 for the tree.

| For each transfer | Chains | Tree |
| --- | --- | --- |
| Sequencer, µs | 1.0-1.2 | 9.0-9.8 |
| Follower's apply, µs | 1.3-1.4 | 9.4-10.6 |
| Executor, with JSON and engine reads, µs | 4.9-6.0 | 42-45 |
| Allocated by sequencer / follower, bytes | 1,280 / 660 | 3,350 / 2,770 |
| Collector's pauses in a pass, ms | 240-330 | 105-155 |
| Heap for 60,000 versions, MB | 61 | 95 (estimated) |
| First scan of a busy table, ms | 112 | 5.5 |
| Later scans of 10 rows, µs | 240 | 250 |

**Chains won.** At 10 µs the tree alone would cap the sequencer near 100,000 a second. It misses the
cache at each of about twenty levels, where a hash table misses once. Its advantage is the first
scan, which chains pay for on the reader's thread, and only for tables that someone scans.

A wrong guess: packed arrays were expected to shorten G1's pauses, and the tree's were shorter.
Nodes run ZGC, where chunks of 512 KiB in place of 128 KiB cut the collector's time for 200,000
transfers from 75-115 ms to 43-69 ms, in one run of each.

## Rollback

A rollback removes nothing. It lowers the limit of each generation, cuts the list of batches, and
records the cut for snapshots to find. Times are in ms, with the first read afterwards, at
`c71d71a` with ZGC and a load average of 34 to 39. Where there are two, the depth was run twice.

| Versions undone | Window, MB | 20,000 accounts | 2,000,000 accounts |
| --- | --- | --- | --- |
| 6,000, the first rollback in the process | 8-19 | 5.7 | 4.3 |
| 6,000 | 7 | 0.55 | 0.33 |
| 60,000 | 61 | 0.63, 0.60 | 0.49, 0.30 |
| 200,000 | 200 | 1.4 | 0.80 |
| 490,000, near the bound | 490 | 1.1 | 1.3 |

The size of the store does not show. The first rollback is the slowest, as its code has never run.
Before the batches were found by search, walking them took 1.1-1.4 ms at 60,000 and 6.0 ms at
490,000. These figures are the store's alone: a node also cuts its log and answers the waiting
clients, which `drill rollback` includes.

## In a running cluster

In two profiles of a leader on a busy machine, preparing and sequencing together were 22% and 25% of
its CPU. Window lookups were 5% to 7%, nearly all of it cache misses, and binding JSON 2% to 3%. On
a follower, applying was 3%. Readers now skip generations that the engine already has (`43cfa03`).
In `WindowBench` that made no difference that could be told from noise.

Not tried: touching all of a transaction's hash slots before using any, so that the misses overlap,
and slots of four bytes in place of eight.
