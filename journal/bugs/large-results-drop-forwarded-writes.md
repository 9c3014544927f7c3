# One bank's large results failed every bank's forwarded writes

Kind: promise. State: fixed.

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

`InflightProposalsTest.aBankAwaitsOnlyAMegabyteOfResultsAndOthersPassIt`. Seen to fail without the fix.

## Cost

Through one follower, an identity gets at most 1 MiB of such results in a round trip to the leader. Queries do not cross
the link, and are not held back.

## Tries and guesses

Charging the expected result to the shared credit would let one slow call take all of a small credit from the other
identities.

## After many small results

An identity whose calls had small results was believed for its next burst of large ones. On three real nodes at 20 Mbit/s, a bank asked for 1,000 empty pages, sent 3,000 payments, and then asked for
2,000 full pages. Of another bank's 335 writes, 16 failed.

The leader now paces what is large. `LargeAnswers` keeps 512 KiB of results and errors over 1 KiB on the way to a node, which confirms each such message. Identities take turns, small answers pass, and a question
no longer has every result of a proposal sent again. The estimate never falls under 4 KiB, so the leader holds at most 16 MiB for an identity at a node. The same case then failed none of 802 writes, and the slowest took 0.2 s.

Three new cases in `ProposalDeduplicatorTest` and two in `InflightProposalsTest` were seen to fail without it.

It costs one more field in `PeerProposal`. A node gets 512 KiB of large results in a round trip, and an identity has at most 256 calls at the leader through one follower, which also holds
for its plain writes while releases are mixed. A follower that does not confirm gets 512 KiB a second. A leader that hands over sends what it owes unpaced.

My first cases passed without the fix, for two reasons. Equal pages pack into almost nothing. And the race window already held a bank to 256 calls unless most of its writes were payments, which is also why
the test that was marked as a known issue did not fail. It now has those payments.
