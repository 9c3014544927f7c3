# One application's stuck sweep kept the ledger's holds from lapsing

Kind: crash or hang. State: fixed.

## Found by

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

A `due` function never returned for one row. An expired hold still had its funds 37 s later, and the status named no limit.

## Cause

All applications' sweeps ran on one thread, with no time limit. `Application.total` ran in the same way on the thread that seals periods.

## Fix

Both run behind the [guard](../application-guard.md). Each application's sweeps also have a thread of their own. A time limit alone would not do, since a sweeper rests 19 times as long as it has worked, and waits for its calls' answers.

## Test

`FaultyApplicationIT`.

## Cost

One thread, and up to a twentieth of a core on the leader, for each application that has sweeps. The thread stays until the node stops.
