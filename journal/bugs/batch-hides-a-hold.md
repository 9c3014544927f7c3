# A hold that one transaction placed and ended gave no `hold` event

Kind: promise. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

A batch placed a hold of 100, and captured 30 with `release_rest`. The banks heard that 70 came back from a hold that they had never heard of.

## The cause

The event is made from the log, which has only a transaction's last write to the hold's row. That was the delete.

## The fix

Before it deletes a row that the same transaction has written, the ledger appends the hold to the record table `l.ho-passing`, and that row makes the event.
A hold that stays open still gives one event for each transaction, with what is held at its end.

A second event from the row of `hold_ended` would have shared its cursor. A row written at the transaction's end would have come after `hold_ended`, and a simple reader would have taken the hold for open.
The name was free for plain rows in 0.3.0, so only appended rows make the event.

## The test

`EventsIT.aHoldThatABatchPlacesAndEndsIsHeardOf`.

## What it cost

One more row for such a hold. It is written only [once the upgrade is finished](passing-hold-breaks-an-old-check.md).
