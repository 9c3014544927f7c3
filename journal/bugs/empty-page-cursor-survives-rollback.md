# The cursor of an empty page survived a rollback, and then skipped Committed payments

Kind: wrong answer. State: fixed.

## Who found it

A model testing the clients and the ledger at 9bd4e92.

## How it showed

A bank began to follow from the present while payments were Pending. They turned Invalid, and the first 12 to 14 of
those that followed were never listed.

## The cause

The search by time had passed the Pending rows, and the cursor lay after them without naming a term.

## The fix

An empty page's cursor names the last row that was passed. A statement starts its search one transaction earlier, to the
same end.

## The test

`ListingTest.theCursorOfAnEmptyPageDoesNotOutliveTheRowsThatItSkipped`. It failed without the fix.
