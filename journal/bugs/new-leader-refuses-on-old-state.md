# A new leader refused requests on a state that lacked Committed writes

Kind: wrong answer. State: fixed.

## Found by

A model reviewing the write path at a67a63e, on three real nodes.

## How it showed

A node that had been paused was handed the lead, and answered the resend of a Committed payment with 403.

## Cause

In 0.1.0 a node ran requests as soon as it led, though its store could still trail its log.

## Fix

0.2.0 had mended it: a proposer turns to a term only once its node has applied that term's first entry, and a run from
before is made again.

## How it was checked

The original case ran through ten hand-overs on three real nodes. All of 99,000 resends were Committed or `UNAVAILABLE`.

## Test

`LeaderContactTest`, which is new. It was not seen to fail, as the faulty code is gone.

## Cost

None.
