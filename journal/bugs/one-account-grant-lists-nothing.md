# A member with a grant on one account could pay from it, but not list its payments or holds

Kind: promise. State: fixed.

## Who found it

A model testing the ledger, import and access rules at a67a63e. It still showed at 9bd4e92.

## How it showed

`ledger.payments` and `ledger.holds` answered `FORBIDDEN`.

## The cause

They asked the table's rule, which knows only whole banks.

## The fix

For such a grantee they leave out the other accounts' rows. A cursor would show where those lie, so it names only a row
that the grantee may see.

## The test

`AccessTest.aGrantOnOneAccountListsItsPaymentsAndShowsNothingOfTheOthers` and
`aGrantOnOneAccountListsTheHoldsInItsFavour`. Both failed without the fix.

## What it cost

A page searches at most 10,000 rows or 8 MiB. If that many in a row are other accounts', its cursor does show the
sequence number of the last.
