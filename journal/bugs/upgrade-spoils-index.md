# An upgrade that changed an index gave wrong sums, and one that added an index took the table offline

Kind: wrong answer. State: fixed.

## Found by

A model testing release 0.1.0.

## How it showed

The first in silence, and the second only once the lead had moved.

## Cause

Indexes were never checked or built.

## Fix

0.2.0 had mended it. They are checked and built while the old version goes on, before the new one is active.

## How it was checked

By running the tests.

## Test

`UpgradesTest.anIndexIsRebuiltOnlyIfItDiffersAndItsOldEntriesGo`,
`UpgradesTest.upgradesBesideWritesAndRollbacksNeverMixVersionsOrSpoilAnIndex`.

## Cost

None beyond that of 0.2.0.
