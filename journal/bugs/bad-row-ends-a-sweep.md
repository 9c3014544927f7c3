# One row that a sweep could not read stopped the sweep of all later rows

Kind: promise. State: fixed.

## Found by

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

Of four rows, the second held no time. Only the first was swept in 40 s.

## Cause

When a function threw, `Sweeper` left the rest of the table for the next round, which met the same row.

## Fix

It passes over that row and finishes the page. The log names the row, and `status` names the sweep.

## Test

`SweeperTest.aRowOnWhichEitherFunctionThrowsCostsOnlyThatRow`.

## Cost

None.
