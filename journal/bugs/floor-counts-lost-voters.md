# The benchmarks' floor counted voters that were lost

Kind: wrong figure. State: fixed.

## Who found it

The trace of [a lost region](../a-lost-region.md) on seven machines.

## How it showed

The backlog was gone 5 s after the east was frozen, and waits were then level, at 100 to 130 ms on average. But `recovery_s` was 19, and ended only once the east was back.

## The cause

A write's floor includes the leader's round trip to its nearest majority of the voters that are up. Only `bench failover` told the driver which those were. The drills, and any run on separate machines, counted the frozen east.
So a central leader was held to 20 ms where its majority was 48 ms away, and 28 ms of distance counted as excess. The 27 s of release 0.5.0 were measured so too.

## The fix

Each driver asks every node for its status anyway. A voter is now down while it gives that driver no answer and the leader misses it too.

## The test

`GeographyTest.theDriverFindsOutForItselfWhichVotersAreDownAndWhenTheyAreBack`.

## What it cost

**This makes `recovery_s` and the excess after a lost region smaller without any change to the product,** so they cannot be compared with earlier ones. Waits and the delays of events can.

The driver needs a second to miss a node, and the floor is too low until then. A node that is so overloaded that it answers neither the leader nor the driver for a second now counts as down.

## Failed tries and wrong guesses

The leader's word alone would not do, since it also misses voters that are only busy.
