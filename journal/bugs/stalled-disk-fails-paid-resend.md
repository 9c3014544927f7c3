# A stalled disk made a node answer the resend of a Committed payment with `PROCEDURE_FAILED`

Kind: wrong answer. State: fixed.

## Found by

A model testing the core of 0.2.0 on three real nodes.

## How it showed

A follower's reads of its engine hung. A resend through it got a refusal that is not to be retried, after 5 s, and
`tidemark call` exited 1. The run had hung in the look-up of its request ID.

## Cause

The time limit counted waits for the node's own disk against the procedure. Calls that waited behind a blocked procedure
got the same final error, without having been looked up at all.

## Fix

`ReadTimer` times each read of a run. If reads of over 50 ms took up half of the limit, the overrun is `UNAVAILABLE`,
and the client goes elsewhere. The watchdog and the run's own check both ask it. Calls that never began are
`UNAVAILABLE` too.

## Test

`WatchdogTest`: two of its tests were seen to fail without the fix, and the third checks that a procedure which reads
too much from a working disk still fails.
`WritePathTest.blockedCallsHoldUpNoOthersAndAreRefusedAndNamedOnTheNodeThatRanThem` now expects each of the two codes
where it belongs.

## Cost

Two readings of the monotonic clock for each key or row that a run reads. Not measured.

## Tries and guesses

Asking only whether the run is inside a read at the deadline costs nothing, but blames the procedure when the stall ends
just before it.
