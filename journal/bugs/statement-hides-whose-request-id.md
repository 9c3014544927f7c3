# The Python gateway reported a payment as made twice, when the payee had captured a hold under the same request ID

Kind: wrong answer. State: fixed.

## Who found it

A model testing the clients and the ledger at 9bd4e92. A model testing the ledger at a67a63e had seen the like in
`ledger.payments`.

## How it showed

"inv-1 took 1400, not 700", at every rerun.

## The cause

Request IDs are each identity's own, and a statement's entries gave the ID without its sender.

## The fix

Entries have a `sender`, also in text and CSV, and the gateway counts only its own. The manual says that counterparties
see a payment's request ID.

## The test

`OperatorDayIT.thePythonGatewayPaysEachOnceThroughAFailoverAndReconciles` now has such a capture. It failed without the
fix.
