# A single-account grantee's cursor survived a rollback, and then skipped a Committed payment

Kind: wrong answer. State: fixed.

## Who found it

A model testing the clients and the ledger at b58e6aa.

## How it showed

A page stopped at the 10,000th payment of other accounts, which was Pending and turned Invalid. The next payment of the
granted account was never listed.

## The cause

That cursor had no term, so nothing checked it. A cursor with a term had to name a visible row, or a grantee could have
probed for the hidden ones.

## The fix

It has the term, and 16 bits of the row's checksum, which stand in for the right to see the row.

## The test

`AccessTest.aCursorAmongOtherAccountsPaymentsDoesNotOutliveThem`. It failed without the fix.
