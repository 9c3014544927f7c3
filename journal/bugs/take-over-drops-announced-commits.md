# A take-over dropped announced commits unnamed

Kind: commits given up in silence. State: fixed.

## Who found it

An independent tester (a model), on real nodes of release 0.5.0. Another found the rehearsal's side of it by reading.

## How it showed

Every machine was lost while a round's chunks were on their way. A take-over said that nothing in reach knew of a later commit, and dropped 24 payments that the archive had announced.

A rehearsal beside a running cluster called the same state "its last chunks are missing".

## The cause

An announcement holds a Committed position, but counted only for one refusal. The gate, roll calls and the choice among rival clusters ignored it.

## The fix

They all ask [`LogReach`](../the-archives-reach.md), which counts the last whole announcement. A rehearsal goes on, and prints what it lacks.

A take-over that was redone also counted as having run, so a later restore asked for `--given-up` without cause. Only an incarnation's last take-over can have run.

## The test

`ArchiveChainsTest.thatHoldsWhicheverUploadsOfARoundFail` asks after each failed round what a take-over must give up. `TakeOverPastAHoleTest` has the rehearsal and the redone take-over.
