# A state did not open without a table of its history

Kind: loss of history, and a stall of an embedded store. State: fixed.

## Who found it

An independent tester (a model), on a real node and an embedded store, while trying to break [the fix for damaged history](damaged-history-stops-a-lone-node.md).

## How it showed

An old table of the history was removed, or a bit of its footer flipped, while the node was stopped. The node put a whole new state together from its own rows, and a later pin gave `TOO_OLD` though its tables were sound. An embedded store did not open.

## The cause

RocksDB refuses the folder, and `Damage` acts only on an open database.

## The fix

If a start fails at a table of the history, `LostHistory` opens the folder once more. It checks the history's tables from the newest on, and takes the first lost one and all before it off a copy of RocksDB's list. Once the database has opened and passed its checks, the oldest version in the header rises past them.
Both steps happen inside one `GuardedOpening`, so a crash or damage to the rows takes both back. The same holds for the earlier list that the opening may put in place.

| Other option | Why not |
| --- | --- |
| Note the loss in a file of its own, then edit the list | Release 0.5.0 and checkpoints would not know the file, and would offer versions without their undo records |
| Raise the header right after RocksDB has opened | That write raises RocksDB's count, so a list that ends one write too early would pass for a recent one |
| Put an empty table in the lost one's place | The list records each table's size and checksum |

## A failed try

The first form went by the file that RocksDB's error names. Of 160 starts with a random table removed, cut or flipped near its end, 23 still failed: for damaged properties RocksDB names no file, or blames its list.
Checking the history's tables on such an error left 15 failures in 400. Nearly all of those tables were first opened after the start, by a read or a merge, and their damage counted against the rows. A running database now looks for such a table too, and the check before a merge uses the file's checksum. All 400 then passed.

## The test

`DamagedHistoryTest.aTableOfTheHistoryThatIsMissingAtAStartOnlyShortensThat` and the tests that follow it, which cover damaged ends, crashes on both sides of the header's write, and an embedded store.

## What it cost

Such a start reads the history that it keeps once. A table that the disk refuses to read is given up after five tries in four seconds, which no test covers. A folder without a sound `reach` file is repaired as before.
