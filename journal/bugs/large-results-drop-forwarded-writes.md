# One bank's large results failed every bank's forwarded writes

Kind: promise. State: partly fixed.

## Found by

A model reviewing the write path at a67a63e, on three real nodes.

## How it showed

A bank asked a follower for 4,000 pages of its payments, as calls. On a line of 100 Mbit/s, 0.1.0 left about 20 writes
of another bank `UNKNOWN`. 0.2.0 passed that, but at 20 Mbit/s it left 7 of 221.

## Cause

A call that scans runs on the leader. It costs credit for its hundred bytes, and brings back up to 64 KiB. The results
filled the line, the follower heard nothing for 1.5 s, and gave up on all that it had offered.

## Fix

An identity may await 1 MiB of such results at a follower, and its further writes stay in its own queue. The size of the
next result is taken from the last ones, and is at first the largest possible.

## Test

`OffersTest.aBankAwaitsOnlyAMegabyteOfResultsAndOthersPassIt`. Seen to fail without the fix.

## Cost

Through one follower, an identity gets at most 1 MiB of such results in a round trip to the leader. Queries do not cross
the link, and are not held back.

## Tries and guesses

Charging the expected result to the shared credit would let one slow call take all of a small credit from the other
identities.

## What is left

An identity that sends many calls with small results, and then a burst with large ones, is believed for that burst.
Closing that needs the leader to pace results by the follower's acknowledgements.
`OffersTest.noRunOfSmallResultsLetsABankAskForMegabytesOfLargeOnes` shows it, as a known issue.
