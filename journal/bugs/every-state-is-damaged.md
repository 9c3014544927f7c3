# If every node's state was damaged and the logs were trimmed, only a backup or the archive helped

Kind: loss. State: partly fixed.

**Found by** the model that mended [shared damage](shared-damage-empties-every-node.md).

**How it showed.** Two nodes each lacked a different file. Every row was sound on one of them, but neither state could be opened or copied. Both
waited, and deleted nothing.

**Cause.** A repair copied whole files, and replicas flush and compact at different points, so no file of one fits another.

**Fix.** When no peer has a sound state, a node builds one from rows (`Mosaic`). RocksDB opens a damaged state for reading if told to open files only when
they are needed, and still checks each block. Each range of keys comes from the first state that can read it, and the record is also split by time.
The states are at different versions, so only rows written by the earliest are taken, and the node's own log is replayed to the latest. Values in the log are
absolute, so the result is exact. The other nodes then copy it.

A state's position is in a file that may be the damaged one, and a crash leaves its columns at different flushes. So each flush now records the bounds in `db/reach`.
The log's start and the file `flushed` were weighed for that, and dropped: an old `engine/`, or a cut `MANIFEST`, would pass for a newer state.

**A wrong turn.** Any sound peer that had come far enough counted as a source for a copy. A tester of this fix showed that a running member which `recover` had given up
then blocked it for good. A peer whose checkpoint was refused no longer counts (`TransfersTest.aSoundStateOfAnotherHistoryKeepsNoneFromBeingPutTogether`).

**Tables one by one.** A missing or cut table in level 0 hid its whole column, as RocksDB's iterators open all of those. Where rows are never deleted (the record, request IDs since 0.1.0, remembered keys),
a state that cannot run now falls back on `SoundTables`. That merges the tables itself, and fails only as it enters the keys of a bad one. It passes over none, so it stays exact.
Its first check that a file is the listed table compared the first key, and refused sound ones: each table of the record starts with a delete. It now compares the size and the last key.

**Spans.** RocksDB's list of files keeps each table's range of its own sequence numbers through every compaction. So each flush now stores a mark that ties such a number to its position (`TableSpans`), and the list then says which versions a lost table can have held. A state that is being loaded makes no marks. Two cures follow:

- For rows that are written once, `SoundTables` passes over a table that has none of the wanted versions, and the repair divides the column by time.
- In any column, the log can stand in for a table whose span it still covers. `RewoundState` links the files into a scratch folder, strikes that table from a copy of the list, and lets RocksDB read the rest. The log is replayed from where the span begins. This needs no peer. [Large values](log-did-not-replace-large-values.md) need two more steps.

The second cure first brought a deleted row back. A compaction had dropped the delete under a later write, which was then lost, and the replay took the key for one that came and went within a flush. So the replay now keeps every delete (`aRowThatALostTableHadHiddenDoesNotComeBack`).

**The archive.** Where that fails too, or the node is alone, it [repairs its state from the archive](../repair-from-the-archive.md), and loses nothing (`ArchiveRepairIT`).

**What remains without an archive.** The nodes keep their files, and `status` says that they cannot be repaired. A row may be sound somewhere and still not be read:

- A missing or cut table hides every key between its ends, for the versions of its span. A table from before release 0.4.0 has no lower bound.
- In the columns with deletes, such as balances, a table that is older than the log hides all versions of those keys, and one in level 0 hides all keys.
- A state without a readable `CURRENT`, `MANIFEST` or `reach` gives nothing.
- The node needs room for a second state, and a log that reaches from the earliest state that it uses to the latest.

**Failed try.** A prototype also divided the other columns by time. It ordered the tables by RocksDB's sequence numbers, took a missing one to hold only versions between those of its neighbours, and
passed over it for all other times. The known issue's test then passed. But a state that was loaded, as by a restore or by this very repair, divides its tables by key, and each holds rows of all times.
On such a state it built a state that opened as sound and **lacked 120 of 300 request IDs**, whose resends would pay twice. `aLoadedStateDividesItsTablesByKeyAndNotByTime` keeps that case.
The one case that was run on balances was refused by it all the same.

**Why deletes cannot be divided by time.** Say that one state has lost an old table, and the other a newer one. A key has an old row in the second, and nothing readable in the first. Either it lies in the first's lost table, or it was deleted within the second's, and the first has since compacted row and delete away. The readable files can be the same in both cases, so any answer could lose a row or bring one back.

`MosaicTest.aDeletedRowAndALiveOneCanLeaveTheSameTables` builds two such histories. The states lack different versions, and the first has compacted nothing, since a key that comes and goes within one flush leaves no delete. The tables of balances that are left have the same entries in both, so once the history has expired, no repair is right in both. That does not rule out a repair of particular cases.

A second prototype, which was not kept, took an old row from one state wherever a get in the other failed at its lost table. On the known issue's case it built a state that opened as sound, and had 960 keys of 979.
Exactly 19 balances of that case were last written in versions 221 to 240, which are those of the second state's lost table. So it most likely took its keys from that state's remains, and replayed the log only from 240. Those 19 rows are sound in the first state.

**A third prototype, and why it lost rows.** Commit 7054c913 lays the first state's newer rows over the second's older ones. A key comes from the first state if a get succeeds there. Otherwise it comes from the second, if its version is no later than the first's lost table. It refuses unless an older table of level 0 shows that the second's lost table began after that. It gives exactly the right balances in the known issue's case.

It was then run on small random histories, for each pair of lost tables. Of 329 pairs that it accepted, **9 gave wrong balances, and each that was looked at lacked a live row**. It assumed that whatever is newer than a table lies above it. But a flush ingests its table, and RocksDB puts that beneath any table which lacks its very keys, even one whose range spans them. So a get can fail at an old table while the key's newest write lies below.
A delete can sink past the lost table in the same way, and be compacted away with its row. The second state would then bring that row back. That needs three levels in use, and was not run.

So a safe rule must know which keys a lost table held, and the list of files says only between which keys and versions they lay. The versions might be enough for a table that is still as its flush wrote it, but nothing records that. And the second state's table must be in level 0 in any case, or the two histories above look alike. Level 0 is compacted after 8 to 20 flushes of up to 256 MiB, and a node keeps 32 GiB of log by default. Such a table is therefore nearly always one that the log stands in for today.

**Another way, not built.** For a column without deletes, the union of all readable rows is right exactly if it is complete. A count and an order-free hash of the column, stored with each flush, would
prove that without knowing what a lost table held. It needs one scan of the column in each existing state, must follow the forgetting of IDs, and does nothing for balances. No fix can be whole: rows that lay in the lost table of every node are gone.

**Test.** `DamagedStateIT.statesThatAreAllDamagedInDifferentFilesArePutTogether`, which failed before. `MosaicTest` compares the result with a model for each column,
and under random damage to any files, or to one column of both states. 300 seeds of each were run with `SoundTables`: 202 and 135 gave the true state, and the rest were refused.
Of the latter's first 40, 20 were put together, and 2 without it. Made to pass over bad tables, it failed 10 of 12.
`aTableOfLevelZeroHidesOnlyItsOwnKeys` fails without it. That case was run only in process, not on real nodes. `twoStatesThatLackDifferentTablesOfOneColumnArePutTogether` failed before the spans. `theLogStandsInForARecentTable` and `DamagedStateIT.aLoneNodeWithATrimmedLogTakesItsLostNewestTableFromThatLog` show the second cure. `twoStatesThatLackDifferentOldTablesOfBalancesArePutTogether` is expected to fail.

**Cost.** Two small synced writes for each flush, which for the embedded store is each commit. Two more transfer requests, and a round trip before each repair.
Each flush also stores a mark of about 20 bytes, of which fewer than 2,048 are kept. The new state has no history. It was run only on states of tens of megabytes.

**A test that failed by chance.** `MosaicTest.eachLacksAnotherPartOfTheRecord` failed the full check, and then 17 runs of 25. In just those 17, background flushes had left the deleted
table in level 0, which every scan of its column opens. So it met the limit that `SoundTables` has since narrowed. It now deletes tables below level 0.
