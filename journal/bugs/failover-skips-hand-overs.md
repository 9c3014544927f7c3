# `failover` skips hand-overs of the signers, so one crash can break every pinned policy

Kind: promise. State: open.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

An old voter was killed during a planned failover. `receipt policy --after` then refused the new voters, and a notary stopped with `BREAK`.

## The cause

`TreeWrites` stores the next signers before the hand-over of the present ones, and no change of members waits for the last hand-over.

## The fix

None has been tried yet. The hand-over must be stored first, and the next removal must wait for it.

## The test

`TreeWritesTest.aHandOverIsStoredThoughTheVotersChangeAgainAtOnce`, which is expected to fail. It covers only the first of the two causes.
