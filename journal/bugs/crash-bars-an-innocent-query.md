# One crash had an innocent query refused on every node for a day

Kind: promise. State: fixed.

## Found by

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

A node was killed during a large `ledger.liquidity`. After its return, all three nodes refused that query.

## Cause

Any call that had allocated a sixteenth of the heap, garbage included, was convicted by any end of its process. A query has no request ID, so every later one like it was barred.

## Fix

A call is convicted only if it was [filling the heap](../calls-that-kill.md#the-brake), or if the same node ends during it twice in a row. The peers hear of no other.

A first fix spared only queries, and only once their node was back. Peers cannot tell why a node went silent, so that was all that was safe while nothing could stop a greedy call.

## Test

`CallQuarantineTest.anInnocentQueryIsAnsweredWhileItsNodeIsAway` and `anInnocentWriteCanBeResentAfterACrash`.

## Cost

A call that ends nodes without filling the heap may end each of them once before it is convicted.
