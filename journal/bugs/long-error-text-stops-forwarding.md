# A procedure's error text had no bound, and one of 37 MB broke the path between nodes

Kind: crash or hang. State: fixed.

## Found by

A model reviewing the write path at a67a63e, on three real nodes.

## How it showed

A procedure refused a file with a `TidemarkException` that named every bad line. In 0.1.0 no later write through that
follower was answered. On 0.2.0 as it came, the call ended `UNKNOWN` and the cluster held an election.

## Cause

The leader's core thread encodes each refusal into a message for the proposer, and the lane carries at most 32 MiB.

## Fix

`RunFailures`, through which every failed run and query passes, cuts the text to 4,096 characters. `Receipts` counts a
refusal's text towards the size of its message.

## Test

`RefusalsTest.aProceduresErrorIsCutToWhatALinkCanCarry`. Seen to fail without the fix.

## Cost

A caller sees only the start of a longer text.

## Tries and guesses

I considered cutting in the constructor of `TidemarkException`, but clients and the command line use that class for
their own reports, which need no bound.
