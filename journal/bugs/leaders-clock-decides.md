# One leader's wrong wall clock declined live holds for good, reclaimed history and refused writes

Kind: wrong answer. State: fixed.

## Found by

A model reviewing the write path at a67a63e, on three real nodes.

## How it showed

An hour ahead, it declined a capture that had 30 minutes left, and history 20 s old was `TOO_OLD`. 50 minutes behind, it
blamed the client's clock.

## Cause

Each node trusted its own clock.

## Fix

0.2.0 had mended it. `MajorityClock` dates transactions and history. See also [what was
left](one-slow-clock-moves-time.md).

## How it was checked

The original case passes on real nodes.

## Test

`MajorityClockTest`, `PeriodsTest`.

## Cost

None beyond that of 0.2.0.
