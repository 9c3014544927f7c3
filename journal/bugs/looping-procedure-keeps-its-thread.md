# A procedure that looped kept its thread, stopped its caller or others, and was never named

Kind: crash or hang. State: fixed.

## Found by

A model reviewing the write path at a67a63e, on three real nodes. A model reading 0.2.0 found the rest.

## How it showed

In 0.1.0, after two such calls the bank could write no more, and nothing was logged. 0.2.0 refuses, logs and names such
a call, and the original case passes on it. But that watchdog sees only first runs. A call that looped after a lost race
was never answered, and nor were other banks' calls in the same rerun. Its line then sent the next call every 250 ms,
until all 16 threads for reruns were gone.

## Cause

Nothing limited the time of a rerun but the procedure itself.

## Fix

The sequencer gives up on a rerun a second after the time limit, refuses its calls with `UNAVAILABLE`, and ignores it if
it returns. A resend that loops then does so in a first run, and is named. `BusyReruns` refuses a procedure's reruns
while four of them have run for over 250 ms.

## Test

`StuckRerunsTest`, seen to fail without the fix, and
`WritePathTest.blockedCallsHoldUpNoOthersAndAreRefusedAndNamedOnTheNodeThatRanThem`. The part about reruns was not tried
on real nodes.

## Cost

A sound procedure that takes over 250 ms gets `OVERLOADED` at its fifth rerun at once.

## What is left

A loop in a jar is now [stopped](procedure-ends-its-node.md). One inside the JDK keeps its thread until the node restarts.
