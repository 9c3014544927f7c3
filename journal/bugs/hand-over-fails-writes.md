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

## When the old leader's answers came late

A model testing 0.2.0 under load still saw about one write in 1,000 end `UNKNOWN`. On three real nodes with one link of
40 ms, 25 hand-overs left 47 of 26,860 so; with even links, none. A proposer gave up on the old term as soon as the new
one had a commit, though the old leader's answers were on their way.

A term that ends before its lease was handed over, so the proposer now waits up to 1.5 s for that leader's answers. After
a crash it does not wait. `HandOverTest.aNodeThatHearsOfTheNewLeaderFirstWaitsForTheOldOnesAnswers` was seen to fail
without this. The cost: if the answers are lost, those writes wait 1.5 s longer.

## Tries and guesses

My first guess was that the answer was simply still on its way, so I had proposers wait a round trip before giving up on
a term. The same eight writes failed. I took that out again.
