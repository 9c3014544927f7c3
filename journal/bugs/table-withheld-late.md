# A node without the jar said that a Committed row was absent while it caught up

Kind: wrong answer. State: fixed.

## Found by

A model reviewing the write path at a67a63e, on three real nodes.

## How it showed

For up to 250 ms it took the table for a plain one.

## Cause

A thread polled the declarations.

## Fix

0.2.0 had mended it. The catalog is derived from the snapshot that is read.

## How it was checked

The original case, adapted to the new message, got `UNAVAILABLE` in four of four catch-ups.

## Test

`UpgradesTest.aNodeWithoutTheJarWithholdsItsTableFromTheVeryIdThatActivatesIt`, which is new.

## Cost

None beyond that of 0.2.0.
