# An `Error` from an application's indexer stopped every node, and again at each start

Kind: crash or hang. State: fixed.

## Found by

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

An indexer asked for an array larger than the heap on one row. All three nodes exited within two seconds of its commit, and again after a restart.

## Cause

Each caller of an application's code caught its own short list of throwables. Anything else reached the thread's loop, which stops the node.

## Fix

The [guard](../application-guard.md) turns whatever a function throws into an ordinary exception, so the index is only closed for a while.

## Test

`FaultyApplicationIT`, which also restarts the node, and `GuardedApplicationTest`, which has each function throw nine kinds of throwable.

## Cost

That of the guard.
