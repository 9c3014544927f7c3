# `compare` called sound replicas different, as each expired request IDs for itself

Kind: wrong answer. State: fixed.

## Found by

Two models testing real nodes at a67a63e.

## How it showed

Once with another `request_retention` on one node, and once after one backup was restored on three nodes, seconds apart.

## Cause

The digest covered request IDs, and each node chose its own moments to expire them.

## Fix

0.2.0 had mended it. What is forgotten is a committed horizon, the same on every node.

## How it was checked

Both original cases pass on real nodes, the second after 13 minutes.

## Test

`PeriodsTest`, `PeriodKeeperTest`.

## Cost

None beyond that of 0.2.0.
