# A cycle's statement that was begun while its close was Pending kept that ID as its end after a rollback

Kind: wrong answer. State: fixed.

## Who found it

A model testing the clients and the ledger at 9bd4e92.

## How it showed

The close was resent and committed later. The next pages left out a payment of 500, with no error.

## The cause

The cursor held the end as a bare sequence number, and only its last entry was checked.

## The fix

It holds the close's whole ID, and each page checks that the cycle's row still has it.

## The test

`StatementsTest.aCyclesCursorDoesNotOutliveItsClose`. It failed without the fix.
