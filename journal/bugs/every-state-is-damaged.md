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

**What remains.** A row may be sound somewhere and still not be read:

- A missing or cut table in level 0 hides its whole column, as RocksDB's iterators open all of those. A second node must then have that column whole.
- A state without a readable `CURRENT`, `MANIFEST` or `reach` gives nothing.
- The node needs room for a second state, and a log that reaches from the earliest state that it uses to the latest.

Reading tables one by one would close the first gap only if it could tell which deletes and newer values the missing one held. That was not tried.

**Test.** `DamagedStateIT.statesThatAreAllDamagedInDifferentFilesArePutTogether`, which failed before. `MosaicTest` compares the result with a model for each column,
and under random damage to any files (60 seeds were run). Its `twoStatesThatLackDifferentTablesOfOneColumn` is expected to fail.

**Cost.** Two small synced writes for each flush, which for the embedded store is each commit. Two more transfer requests, and a round trip before each repair.
The new state has no history. It was run only on states of tens of megabytes.

**A test that failed by chance.** `MosaicTest.eachLacksAnotherPartOfTheRecord` failed the full check, and then 17 runs of 25. In just those 17, background flushes had left the deleted
table in level 0, which every scan of its column opens. So it met the limit that is still open. It now deletes tables below level 0.
