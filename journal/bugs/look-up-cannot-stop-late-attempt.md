# A look-up said "not paid", and a delayed attempt paid later

Kind: wrong answer. State: fixed.

## Found by

The project's own documents admitted it.

## How it showed

By reasoning.

## Cause

Nothing could take a request ID away from an attempt that was on its way.

## Fix

0.2.0 had mended it. A cancellation is a transaction that takes the ID.

## How it was checked

On real nodes, a payment that came after its cancellation was declined as `request_cancelled`.

## Test

`ResendsTest.aCancelledRequestNeverRunsUnlessTheCancellationIsRolledBack`.

## Cost

None beyond that of 0.2.0.
