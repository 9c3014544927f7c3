# A procedure that used its transaction from several threads could lose a write

Kind: wrong answer. State: fixed.

## Found by

A model reviewing the write path at a67a63e, by reasoning.

## How it showed

It was never seen. A parallel stream over `tx.put` changes plain lists and maps at once, so it could drop a write, or
hand the sequencer a null.

## Cause

A transaction is not thread-safe, and nothing said or checked so.

## Fix

Any read or write from another thread throws, and fails the procedure even if that is caught.

## Test

`RefusalsTest.aWriteFromAnotherThreadFailsTheProcedureEvenIfThatIsIgnored`. Seen to fail without the fix.

## Cost

A procedure that handed its transaction to one other thread and waited for it used to work, and now fails.

## Tries and guesses

A lock would let a parallel stream work, but would deadlock one inside `tx.call`.
