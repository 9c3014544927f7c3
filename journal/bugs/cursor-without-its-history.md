# A cursor that named no row skipped Committed payments after a rollback or a restore

Kind: wrong answer. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

A quiet account's statement was polled across a restore. The cursor got no `LOST`, gave one of four new payments, and an opening balance of 1,300 for 1,000.
A bank that nets for others polled across a change of leader, and got 10 of 20 payments.

## The cause

Sequence numbers are used again, and these cursors held one without its term. [An earlier fix](empty-page-cursor-survives-rollback.md) began the search
one row early, and counted on the page to read that row and so name it. The index leaves out other accounts' rows, and a row with no legs was dropped unnamed.

The same mistake was in four more places: a statement's place among retired rows, or at the start of dates in order; an empty listing's place after
the retired rows; and the cursor of `ledger.cycles`, which was only a name.

## The fix

The search returns the row that it found, with its ID. A sequence number that comes from no row of the bank's comes from a seal or from the start of the
dates, and the cursor then names the latest of those, as a `Landmark`. The cursor of `ledger.cycles` has its close's ID.

Naming the version of the page in every cursor would have been simpler. It was not done, because any rollback would then end every poller's cursor,
and any follower that is a moment behind would refuse it.

It was suspected that a query which a rollback overtakes could return Invalid entries that are not marked `provisional`. By reading, it cannot: the node
vouches for the version after the run, and refuses one that is Invalid. But a cycle's statement was never marked, although its close could be Pending. It now is.

## The test

`LostHistoryTest` keeps every cursor of every page, cuts the history short, writes past the cut and resumes them all.
`IndexedStatementsTest` has `aQuietAccountsCursorNamesTheRowOfAnotherAccountThatItPassed` and `aCyclesStatementIsProvisionalUntilItsCloseIsCommitted`.

## What it cost

Up to three more reads for a page. A node of 0.3.0 refuses a cursor that has a landmark, and a cursor of `ledger.cycles`.
A bare cursor that 0.3.0 gave out can be checked only as far as its seal.
