# `failover` skips hand-overs of the signers, so one crash can break every pinned policy

Kind: promise. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

An old voter was killed during a planned failover. `receipt policy --after` then refused the new voters, and a notary stopped with `BREAK`.

## The cause

`TreeWrites` stores the next signers before the hand-over of the present ones, and no change of members waits for the last hand-over. A third cause showed during the fix: a removed voter signs nothing more, so a change from two voters to one could never be followed, with or without a crash.

## The fix

A hand-over is stored before the next signers. The leader begins a change of members only once the signers match the voters and that hand-over is stored. A voter that is to be removed or replaced stops being a signer first, while it can still sign that.

The leader waits only for nodes that have signed one of the last ten heads. Waiting for the hand-over in any case was rejected, since a dead voter could then never be replaced.

## The cost

In a cluster that has given a receipt or a policy, a removal takes about a second longer. If the leader cannot store the hand-over within 6 s, the change is refused with `UNAVAILABLE`, and the command asks again.

## The test

`TreeWritesTest.aHandOverIsStoredThoughTheVotersChangeAgainAtOnce`, which was a known issue, `TreeWritesTest.aVoterHandsOverBeforeItLeaves`, and `FailoverIT.aPinnedPolicyFollowsAFailoverThatLeavesNoneOfItsKeys`.
