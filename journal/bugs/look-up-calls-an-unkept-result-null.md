# A look-up gave `result: null` for a result that was not kept

Kind: wrong answer. State: fixed.

## Who found it

A model testing the clients.

## How it showed

A call that wrote nothing returned 1,500 bytes. A look-up and a cancel of its request ID then said Committed with
`result: null`, as for a procedure that returns nothing.

## The cause

Such a result is not stored if it has over 1 KiB, and the empty body was passed on as the result.

## The fix

It is treated like a result that has left for the archive. A look-up gets `TOO_OLD` and a cancel `REQUEST_EXPIRED`. Both
name the ID and say that the request changed nothing, and that a resend reads again.

## The test

`ResendsTest.aCallThatOnlyReadsStoresNoResultAndItsResendReadsAgainButNeverWrites`, which fails without the fix. One of
its assertions had expected the empty result, and was replaced.

## The cost

A look-up of such a call is an error, where it was a reply.

## What else was weighed

Storing the result would let a caller fill the log and the disk by reading.
