# A planned hand-over of the lead failed writes

Kind: promise. State: fixed.

## Found by

Three models, testing the core, the operator's tools and a recorded run at a67a63e. The simulator found the rest.

## How it showed

In 0.1.0 each hand-over refused 10 to 38 writes with `UNAVAILABLE`. The proposers of 0.2.0 carry their writes over to
the next leader, and all three of the original cases pass on it. But with writes at every node of five or seven, in
three regions, 8 of 12 simulator runs left a write `UNKNOWN`. It was always a call that scans, and had no request ID.

## Cause

Such a call is run by the leader's own proposer. After the hand-over it stayed in that backlog until the old leader had
applied the new term's first entry, and was only then returned. A node nearer to the new leader had by then given up on
the old term.

## Fix

A node that no longer leads returns those calls within one tick of its proposer.

## Test

`HandOverTest`, which was seen to fail on seven nodes without the fix. The 12 runs then all passed.

## Cost

While no leader is known, a proposer looks through its backlog every 5 ms.

## Tries and guesses

My first guess was that the answer was simply still on its way, so I had proposers wait a round trip before giving up on
a term. The same eight writes failed. I took that out again.
