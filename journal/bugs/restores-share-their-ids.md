# Two restores of one backup issued the same IDs, so a lost payment was reported Committed

Kind: wrong answer. State: fixed.

## Who found it

A model trying earlier leads on real nodes at a67a63e.

## How it showed

The first payment after each restore had the same ID, and a feed from the lost one skipped the other. 0.2.0 refused a
second restore into a used folder, but not into a fresh copy of it.

## The cause

The first term came from the time of `init`, which is the same for every copy of a folder.

## The fix

The first term is the millisecond of the restore, and no less than that of `init` or the terms of the backup and the
archive. A restore from a backup now also refuses an incarnation older than what its archive holds, as a restore from
the archive already did.

## The test

`SetUpIT.eachRestoreStartsAboveTheTermsOfThoseBeforeItWheneverItsFolderWasMade` and `RestorationTest` failed without the
fix. The latter used to require that two restores are alike, which was the bug. `LogArchiveIT` has the refusal.

## What it cost

Restoring on two nodes of one cluster no longer works: they report unrelated histories. The manual always said one.

## What is left

Without an archive, only the clock orders two restores that know nothing of each other. If the second machine's clock is
behind by more than the time between them, its terms start lower, and could in time reach the other's.
