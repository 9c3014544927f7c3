# Scans over deleted rows, and the disk that they hold

**Decided:** scans remember the gaps that they cross, as facts about one state, and one upkeep thread makes the compactions that RocksDB would not.
**Still holds:** yes.
**Superseded by:** nothing.

A settlement queue fell from 440 payments a second to 10 after 57,600 of them. Each read of its head
passed over every delete before it. An index with a million closed holds had the same cause.

## Gaps

| Option | Judgement, by reasoning |
| --- | --- |
| Compact where deletes are dense, and nothing else | The write buffers hold up to 20 s of deletes, and no compaction reaches those. A queue would settle near 1,000 a second |
| A cache of empty ranges that the drain splits at each insert | Every write pays. And a first scan that lasts longer than one drain finds its result stale, for ever |
| Look in that cache only after many deletes in a row | RocksDB's iterator does not say where it gave up |
| **A gap is "no rows here at layer N"** (37ee799) | No write can make it untrue, so the drain does nothing. A later reader looks only in the layers after N |

A gap is of no use once layers after it are flushed, so a scan that uses one records it afresh. It renews
only the piece in which the gap begins, or each insert into an emptied queue would beget a gap. RocksDB's
iterator runs on to its own next row however soon the layers end the scan, so that stretch is recorded too.

Processor time on a loaded machine, for the engine alone with 512 MiB:

| | Deleted | 0.1.0 | 946a67b |
| --- | --- | --- | --- |
| Reading a queue's head | 500,000 | 121 ms | 0.18 ms |
| | 5 million | 1,937 ms | 0.04 ms |
| The first such read | 5 million | 1,804 ms | 2,194 ms |
| A scan at the version before the deletes | 500,000 | 0.24 s | 0.24 s |
| | 5 million | 15.6 s | 1.9 s |

The first scan still pays, unless compaction has come first. So does one that comes less often than a
flush, so such ranges are also compacted. At first that was after any scan that crossed 4,096 deletes. But
compacting a range takes all of level 0 with it, and under the main job a bank's list of holds is always that
crowded. It now waits until scans have skipped as many keys there as the compaction would rewrite.

The old version had a second trap. If keys were deleted in descending order, each undo run displaced all
that a slice had gathered from the runs before. Visiting the runs in a random order leaves a logarithmic
number that do, in one line, where a merge would hold a block of every run.

## What RocksDB leaves undone

| Fault | Cause | Cure |
| --- | --- | --- |
| 3,590 MiB on disk for 1,125 live | A dead value is unknown until its keys are compacted, and a few small keys start no compaction. Then only the oldest quarter of the files is collected | The drain counts replaced bytes. At 15% a pass compacts the column, a file's range at a time, and passes repeat while there is garbage |
| 500 more open files an hour | A file that overlaps no other is never merged | Sixteen neighbours under 4 MiB are joined |
| Writes blocked with 21% of the disk free | A tiered column tries its largest merge for ever, and level 0 reaches RocksDB's stop | RocksDB's stalls are off. A column that may not fit is merged by the engine, in parts that do |
| 1,339 MiB outside a budget of 64 | 2 MiB of readahead for each file of values that a compaction meets | No readahead |

On a file system of 600 MB, appends now went on to 562 MB, and were then refused with `DISK_FULL`. The engine
closed and opened again at once.

Counting small deleted values by their bytes was rejected. The ledger deletes 10,000 holds a second, whose
deletes ordinary compaction removes, so passes would have cost the main job about a tenth of a core for nothing.

A wrong guess: that joining small files could not matter to expiry. History's files were deleted once for
each new limit, and RocksDB passes over a file that is being merged, so some stayed. Each round now tries again.

## Ten times the job, on real nodes

Three nodes on a busy machine (one for the last row), so the times are hints.

| Case | Small | Large |
| --- | --- | --- |
| Scanning a queue's 15 live rows | 15 ms after 100,000 dequeues | 16 ms after 1 million, 21 ms after 3 million |
| A scan at a version whose rows were since deleted | 0.41 s for 500,000 | 6.3 s for 5 million. Before the deletes: 0.62 and 4.6 s |
| The whole history of one key | 0.35 s for 100,000 changes | 1.7 s for 953,000 |
| `ledger.holds` with one open hold | 9 ms after 100,000 were closed | 7 to 10 ms after a million |
| Disk after large values passed through | 113 MiB for 112 live, within 20 s | 1,256 MiB for 1,125 live, within 90 s |

After 30 s the last still stood at 2,113 MiB. The oldest quarter of the files, which are moved first, held the cold values, and passes rest four times as long as they work.
