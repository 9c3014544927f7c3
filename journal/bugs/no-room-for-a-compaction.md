# Rewritten small rows on a short disk make a node open its storage in a loop

Kind: stall. State: open.

## Who found it

An independent tester (a model), on real nodes. Release 0.5.0 has it too.

## How it showed

A lone node had a disk of 255 MiB, a history of 5 s and a log of 16 MiB. It stored 114 MiB of rows of 400 bytes, which were
then rewritten at random. With 64 MiB free, no write succeeded for 60 s. After that, with no writer, two runs answered only 84
and 81 of 120 reads, and 0.5.0 answered 77. The node had opened its storage again 14 and 9 times, and its ports refused
connections meanwhile. A node with a full disk is meant to keep answering reads.

No loss was seen, and it need not last for good: one run took a tiny write after 90 s. On 300 MiB, writes came in bursts. On 700 MiB,
3,050,000 rewrites passed without a reopening.

## The cause

`RocksEngine.neededBytes` and `OpenState.reserveBytes` keep room for a flush and for a move of large values, but none for a
compaction. A compaction keeps its inputs until its output is whole. Scattered keys make each flush overlap all of the level below,
so the output is as large as that level. `Merger` and `Reclaimer` compare tiered columns with the free space, but not the column of small rows.

The rest was read from the node's log and the code. The compaction fills the disk and stops RocksDB, which deletes the output. `DiskSpaceGuard.isMissedByTheEngine`
then finds that its probe of 8 MiB fits, and has the storage opened again. The same compaction starts, and fails again.

## The fix to try

None has been tried: the bug was found too late to test a change of compaction.

1. Start no compaction that does not fit. Let `Merger.review` count a column with levels as cramped too, and switch RocksDB's own
   compactions off for it, from the moment that the database opens. `Reclaimer.step` and the compaction of crowded ranges need the same check, since a range takes all of level 0 with it.
2. Let a cramped column still shrink, by merging a slice at a time, as `SliceMerges` does for undated request IDs. Count one slice in
   `neededBytes` and in the reserve. Tables of 64 MiB may be too large a slice for such a disk.
3. Have the guard reopen only once the free space covers what failed, and not just its probe. That alone should keep the reads, but would not bring the writes back.

| Other option | The doubt |
| --- | --- |
| Reserve the largest possible compaction | It is simple, but can leave half of a small disk unused, and does not help a disk that is full already |
| RocksDB's `setMaxAllowedSpaceUsage` | It knows neither the log nor the files of values, and to pass the limit stops RocksDB too |

## The test

`CompactionRoomTest.aCompactionOfSmallRowsFitsOnADiskThatStillTakesWrites` is expected to fail. It rewrites some of 200,000 rows
while the disk has what the engine asks for and its reserve, which is 48 MiB. A compaction then writes 81 MiB.

It shows the missing room, and not the loop: the test's disk only reports a number and never fills. A fix must also be tried on a real node with a small volume,
to see that both reads and writes go on.
