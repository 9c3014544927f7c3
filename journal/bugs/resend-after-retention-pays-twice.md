# A resend after the request retention paid twice

Kind: wrong answer. State: fixed.

## Found by

A model testing release 0.1.0.

## How it showed

With default settings, a request that was resent after a weekend ran again.

## Cause

An ID was forgotten after 24 hours, and nothing showed its age.

## Fix

0.2.0 had mended it. An ID is kept for good unless it carries a date, and then it is refused once it may have been
forgotten.

## How it was checked

By reading `RequestAge`, and by running the tests.

## Test

`ResendsTest.anUndatedIdGetsItsFirstOutcomeYearsLater`.

## Cost

None beyond that of 0.2.0.
