# A full disk stayed full if an earlier release had written the dead values

Kind: stall. State: fixed for files of up to 64 MiB of live values.

## Who found it

An independent tester (a model), who tried [the fix for the engine's own files](expired-history-keeps-the-disk-full.md) on an upgraded store.

## How it showed

An embedded store of 0.5.0 had 210 MiB of large values on a disk of 300 MiB. After the upgrade, values were rewritten until the disk was full. After four such rounds no commit succeeded again, though 40 MiB were dead.

## The cause

Those values lie in RocksDB's own files. Their collection began only once a quarter had died, whatever the disk, and only if a quarter of all live values fitted in the free space.

## The fix

These files now have the same tolerances on a nearly full disk as the engine's. A pass takes as many of the oldest files as fit in half of the free space, or one that fits at all. The reserve covers the largest of them, up to 64 MiB, and moved values go to files no larger than that.

## The test

`UpkeepTest.aFullDiskGetsBackTheDeadValuesOfAnEarlierRelease`.

## What it cost

RocksDB empties only its oldest files, so a nearly full disk may move all values to reach the dead ones. This was not timed.

## What is still open

An earlier release could write files of 256 MiB. A reserve of that size would stop the writes of a store that has less free at its upgrade, perhaps for good. So a larger file that does not fit still blocks the collection, which is a known issue.
