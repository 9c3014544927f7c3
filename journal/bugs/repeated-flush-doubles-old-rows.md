# A flush that was tried again doubled rows of earlier versions

Kind: wrong answer. State: fixed.

## Who found it

An independent tester (a model), on a real node of release 0.5.0.

## How it showed

Another program filled the disk for a few seconds during a large flush. Afterwards a pinned scan gave 1,289 rows for 1,000, the version's digest had changed, and a backup signed the extra rows. A restart did not mend it.

## The cause

A flush hands its undo blocks to RocksDB whenever it has 128 MiB, and those stayed if it then failed. The next try wrote the same run, which is harmless only if it cuts the same blocks.
Since [values have files of their own](../value-files.md) it need not. The short disk let a file wane, so the second try copied priors to which the first had pointed. Its blocks ended at other keys, and readers met both sets.

A spill had a guard against this, and the flush had none.

The tests found two more effects. A get could miss a version, where the two tries split a busy key's history into different records. And once the file had gone, a stale pointer into it made the state count as damaged.

## The fix

`UndoFiles`, which both paths use, drops its run's blocks before it writes the first. The spill's own guard is gone.

Failing every step in turn showed two smaller leftovers. A move that failed at its write kept its copies until the next start, and a flush that failed late kept its tables until the next try. Both now go at once.

**Blocks that 0.5.0 has stored** cannot be told from the true ones, but all that they say is true. So a start reads each large run of that release once, and notes how many blocks end within another one.
A reader goes on for that many blocks, keeps each row once, and passes over a pointer into a file that is gone. The count is one more number at the end of the run's record, which 0.5.0 ignores.

| Other option | Why not |
| --- | --- |
| Only keep each row once | It mends the scan, but not the missed version or the stale pointer |
| Delete the stale blocks | Compactions erase RocksDB's sequence numbers, and the two tries' records differ, so no chain of blocks is provably the last |
| Give such history up | A pinned version would be lost |
| Always read one more block | It proves nothing after several tries, and doubles the cost of every get of the past |

## The test

`RepeatedStepsTest` fails each call of RocksDB in a flush, an ingestion, a spill and a move in turn, and then each kind of file. It lets all files wane, tries again, and compares every version with the model.
It failed without the drop. Its case of stale blocks failed without each of the reader's three rules.

## What it cost

One seek for each flush. The first start on a state of 0.5.0 reads the runs of history that have 64 MiB or more.

## Failed tries and wrong guesses

The first two versions of the test made no stale block. A batch carries a prior only if that is 4,096 versions old, and only such a prior can be copied in one try and pointed to in the other. `ValueFilesModelTest` never gets that far, which is why it missed the bug.
