# One crash had an innocent query refused on every node for a day

Kind: promise. State: partly fixed.

## Found by

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

A node was killed during a large `ledger.liquidity`. After its return, all three nodes refused that query.

## Cause

Any call that had allocated a sixteenth of the heap, garbage included, was convicted by any end of its process. A query has no request ID, so every later one like it was barred.

## Fix

A query is convicted only if collections had left over half of the heap in use while it ran, or if the same node ends during it twice in a row. Otherwise it is refused only until the node is back, and for at most ten minutes.

Forcing a collection to measure what a call keeps was rejected, as every large query would pay for it. So was a mark written by the dying node, which has no memory left for that.

## Test

`CallQuarantineTest`.

## Cost

A query that ends nodes without filling the heap may end each of them once before it is convicted.

## What is left

Peers cannot tell why a node went silent, so they refuse the query during that time. Any crash during a large write still bars its request ID for a day, because clients resend writes by themselves. Both have tests that are expected to fail.
