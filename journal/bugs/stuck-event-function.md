# One application's stuck event function stopped the ledger's events

Kind: crash or hang. State: fixed.

## Found by

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

Two readers met a row for which the function never returned. No bank then got an event, a heartbeat or an error from that node, even after the application was removed.

## Cause

The function ran with no time limit on the two threads that serve all live feeds. So did audiences and read rules.

## Fix

They run behind the [guard](../application-guard.md). The faulty application's streams end with `PROCEDURE_FAILED`.

## Test

`FaultyApplicationIT` and `GuardedApplicationTest.aFunctionThatHangsLetsItsCallerGoAndIsNamed`.

## Cost

That of the guard. Other feeds can wait 2 s each time that the function is tried.
