# The example gateway paid from another account than the line named, and took the last of two amounts

Kind: wrong answer. State: fixed.

## Who found it

A model testing the clients and the ledger at b58e6aa.

## How it showed

It said "paid" and "reconciled", with exit code 0.

## The cause

It overwrote `from` with its own account, and Python's `json.loads` drops a repeated field before a node can refuse it.

## The fix

Such a line is not sent, and the gateway stops.

## The test

`OperatorDayIT.thePythonGatewayPaysEachOnceThroughAFailoverAndReconciles`. It failed without the fix.
