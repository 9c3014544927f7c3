# A restore to a time announced a later ID than it kept

Kind: wrong answer. State: fixed.

## Who found it

A tester (a model) saw it before release 0.5.0, and an independent one found its cause.

## How it showed

With a chunk missing after the time, a restore said "keeps all through 1.93" before the load, and "Restored through 1.8" after it.

## The cause

The search by halves took missing log for early, which is right for log that a retention has deleted. A probe in a later hole sent it past the time.

## The fix

A hole is early only before the copy of the state at which the replay begins. No replay can pass a later one, so the cut lies before it.

## The test

`TakeOverPastAHoleTest.aRestoreToATimeAnnouncesTheIdThatItKeepsWhereverAChunkIsMissingOrDamaged`.

## A neighbour

A restore also loaded a copy of the state before it met a hole in the log from which that copy's record is made. The look before the load now passes such a copy over, as the load does. `ArchivedRecordTest.aHoleInTheLogOfACopysRecordIsFoundBeforeAnythingIsLoaded` shows it.
