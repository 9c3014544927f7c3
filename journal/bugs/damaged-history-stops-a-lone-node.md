# Damage to the history alone stopped a lone node

Kind: stall. State: fixed.

## Who found it

An independent tester (a model), on a real node of release 0.5.0. Release 0.4.0 had it too.

## How it showed

One byte was changed in a table of the history, and that version was read. The node took no more writes and said `CANNOT BE REPAIRED`, though every row was sound. It stayed so after the file had expired and gone.

## The cause

The database kept one exception as its verdict, without the file. So it could tell neither that only the history was hit, nor that the file had gone.

## The fix

`Damage` keeps what was found for each file, and the verdict follows from that.

- A table of the history never counts. The engine gives up the runs in it and all before them, and the file then goes like any expired one.
- Any other file counts only while it is in use. What a compaction or a move kept of it has passed its checksums.
- RocksDB stops all writes when a compaction meets damage, and the engine joins small tables of the history. So it now checks those first.
- A table that is missing at a start got [a fix of its own](history-table-that-cannot-open.md).

A replaced value in a file of values still counts as damage until that file goes, since the same file holds live values. A lone node rebuilds its state from its own rows for that, as before.

| Other option | Why not |
| --- | --- |
| Always try to rebuild the state from the node's own rows | It needs room for a second state and loses all history. Where a row is really lost, it would read most of the state before each repair from the archive |
| Copy a peer's state if there is one, as before | That takes hours at the design size, for versions that the peer can serve itself |

## The test

`DamagedHistoryTest`, and `MosaicTest.aStateThatLacksATableOfItsHistoryIsItsOwnSource`.

## What it cost

A pin on such a version ends on that node, where a copy from a peer could have kept it. Small tables of the history are read twice when they are joined.
