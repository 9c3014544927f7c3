# Three bad JSON bodies of 4 MB stopped a small node

Kind: crash or hang. State: fixed.

## Who found it

A model reviewing the code at a67a63e, on real nodes. It still showed at 9bd4e92.

## How it showed

`POST /v1/get` with empty arrays inside each other ended in `OutOfMemoryError`.

## The cause

`JsonInput` built the whole tree before it looked at it, on an event loop. `ledger.batch` did the same with each call's
arguments.

## The fix

`JsonInput` streams into the message, and stops at the first mistake or at an array's 50,001st element. A batch keeps
its calls' arguments as text.

## The test

`HttpRoutesTest.aBodyIsRefusedAtItsFirstMistakeWithoutReadingTheRest` and
`BatchTest.aCallsArgumentsAreKeptAsTextSinceATreeTakesFiftyTimesTheSpace`. Both failed without the fix.
