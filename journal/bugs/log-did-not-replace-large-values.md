# A lone node did not repair large values that its log had

Kind: stall. State: fixed.

**Found by** an independent tester (a model), on a real node with no peer and no archive.

**How it showed.** The node said `CANNOT BE REPAIRED` and took no writes, though its log had every damaged row. Either a recent [file of values](../value-files.md) was damaged, or a recent table of large rows whose replaced values had left the history.

**Cause.** [The log stood in](every-state-is-damaged.md) only for tables, so a damaged file of values gave no reason to go back. And without a table, the rows that it had replaced show again. The replay overwrites those, but the repair first read their values, whose files had been reclaimed.

**Fix.** There is one step for each case.

- `LostValues` checks the listed files, and finds the oldest row whose value cannot be read. The repair starts at the last flush before that row, or at the log's base if that is later. If only the history needed the file, nothing is replayed.
  RocksDB's own files of values, which a state has until its upgrade ends, do not say which versions they hold. If one is damaged, every table of large rows that the log covers is left out.
- Where no source can read a large value, the rewound state gives a *filler*: a random text in its place. After the replay the repair scans the large rows, and fails if any filler is left. So a value that is really lost is refused, and is never passed over.

| Other way | Why not |
| --- | --- |
| Leave out a row whose file is gone | A live row's file may be gone too, and the row would vanish in silence |
| Keep the keys of such rows in a set, and strike them off during the replay | A merged table can have replaced millions |
| Replay the whole log whenever a file of values is damaged | That is up to 32 GiB, and a loss that is older than the log would show only after most of the state had been copied |
| Give fillers at the first try | A peer may have the value |

**What is still refused.** A table that a compaction has stripped of its sequence numbers may hold rows of any age, and is never left out. A table of moved values was refused too, [until 0.6.0](log-did-not-replace-moved-values.md).

**Tests.** `MosaicTest.theLogStandsInForTheNewestFileOfValues` and `theLogStandsInForATableWhoseReplacedValuesHaveExpired` were expected to fail before. `aLostValueThatTheLogDoesNotWriteAgainIsNotPassedOver` holds the refusal.
`aLoneStateThatLacksLargeValuesGivesTheTrueStateOrNone` spoils one or two files after random rewrites and moves, and trims the log at random. Of 150 seeds, 88 gave the true state in the newest format and 50 in the earlier one, and the rest were refused. Two were refused for a filler.
The tester's script was run once for each case on a real node, which mended itself and gave all 400 values rightly.

**Cost.** Each try at such a repair reads all files of values once, to check them. A repair that used fillers reads the new state's large values once more.
