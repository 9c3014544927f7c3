# Of two copies of one request, one was Committed and the other refused because of it

Kind: wrong answer. State: fixed.

## Found by

A model reviewing the write path at a67a63e, on three real nodes.

## How it showed

A procedure redeems a voucher, throws `NOT_FOUND` if there is none, and draws a serial number from a hot key. Sent twice
at once under one ID, 116 of 300 requests were both Committed and refused on 0.2.0 as it came.

## Cause

Both copies lose a race and share a rerun. The forecast shows the second copy the first one's writes, but not its
request record. The sequencer looked for a duplicate only for runs that had succeeded.

## Fix

A run that throws ends as `Ending.Failed`, which keeps its request record. The sequencer looks for an earlier attempt
before it refuses any such run.

## Test

`RefusalsTest.aCopyThatFailsOnTheOtherCopysWritesIsADuplicate`. Seen to fail without the fix.

## Cost

One look-up in the window for each refusal.

## Tries and guesses

I planned to validate the reads of every failed first run too. That is not needed: the leader takes the snapshot after
the request arrives, so the refusal was true at a moment within the request, and a snapshot that holds a copy's writes
holds its record as well.
