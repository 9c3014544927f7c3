# `REQUEST_ID_REUSED` was said of a first attempt that then turned Invalid

Kind: wrong answer. State: fixed.

## Found by

A model testing release 0.1.0.

## How it showed

The caller was told "that request has run", and it was never paid.

## Cause

The refusal was sent at once.

## Fix

0.2.0 had mended it. `WaitingRefusals` holds it until the state under it is committed. A resend with reordered fields,
which set it off, [is now a duplicate](reordered-resend-is-refused.md).

## How it was checked

By reading, and by running the test.

## Test

`RefusalsTest.aRefusalThatRestedOnAnInvalidWriteBecomesOneToRetry`.

## Cost

None beyond that of 0.2.0.
