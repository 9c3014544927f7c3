# A `Bound` with a null decline stopped every node that met it

Kind: crash or hang. State: fixed.

## Found by

A model reviewing the write path at a67a63e, on three real nodes.

## How it showed

A procedure looked its decline up in a map that lacked an entry, and called `Bound.atLeast(0, null)`. One call, resent
by the command line, made all three nodes exit with 70.

## Cause

`Bound` checked nothing, and is used outside the `catch` around user code: by the sequencer on the core thread, and by
`Shipment` on a follower. A `TidemarkException` with a null code or wait, or with a wait too long for `toMillis`,
reaches the core thread in the same way, where it is encoded for the proposer.

## Fix

The constructors of `Bound` and `TidemarkException` refuse nulls, so the mistake throws inside the procedure and is
`PROCEDURE_FAILED`. `mustExist(null)` throws too: it silently dropped the requirement. `RunFailures` clamps the wait.

## Test

`RefusalsTest.aNullWhereTheServerNeedsAValueFailsOnlyTheProcedure`. Seen to fail without the fix.

## Cost

None.
