# One bad byte of history kept a new node from getting a state

Kind: stall. State: fixed.

## Who found it

An independent tester (a model), on real nodes, while trying to break [the fix for damaged history](damaged-history-stops-a-lone-node.md).

## How it showed

A new member fetched a checkpoint whose table of the history had a bad byte. The source rightly dropped that table, but the member fetched the same checkpoint once a second without end. Each try made the sound source report that it could not be repaired.

## The cause

The source kept a checkpoint that it knew to be damaged, and the member resumed it by its ID. `Damage` knew the history's tables only from the list of live ones, so it took the dropped table for one of rows.

## The fix

`TransferSource` discards a checkpoint in which it finds damage. `Damage` ignores a table that the state no longer has.

## The test

`TransfersTest.aCheckpointWithADamagedFileIsNotOfferedAgain`, and `DamagedHistoryTest.aTableThatHasGoneIsNoDamageToTheStateThoughACheckpointStillHasIt`.

## What it cost

The table leaves the state only after a flush, so one or two more checkpoints may fail first. A source whose rows are damaged makes a new checkpoint for each try.
