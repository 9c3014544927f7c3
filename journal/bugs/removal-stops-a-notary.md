# A notary stopped with `BREAK` when a voter was removed while another was down

Kind: promise. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

Of four voters, one was stopped and another removed. The notary exited, although the stopped voter signed the change when it returned.

## The cause

A change that lacked the old majority so far was taken for one that never gets it.

## The fix

If a majority of the pinned voters is still among the signers, the notary waits, and `Receipts.follow` says `UNAVAILABLE`. Once the missing voter is removed or replaced, it is a break.

## The test

`NotaryTest.aRemovalThatAVoterWhichIsDownCanStillSignIsNoBreak`.
