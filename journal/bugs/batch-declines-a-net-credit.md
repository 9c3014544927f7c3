# A batch that left an account beyond its credit better off was declined, if any of its calls debited it

Kind: promise. State: fixed.

## Who found it

A model testing the clients and the ledger at 9bd4e92.

## How it showed

An account at -500, its credit cut to 0, was paid 100 and paid 10: `insufficient_funds`. The same legs settled as a
netting.

## The cause

Each debit set the bound of zero, whatever the sign of the sum.

## The fix

A batch sums its transfers and nettings by account, and bounds only those whose sum is a debit.

## The test

`LedgerOnTheStoreTest.anAccountBeyondItsCreditNeedsFundsOnlyForTheSumOfABatch`. It failed without the fix.

## Failed tries and wrong guesses

Summing every change would have let such an account release a hold and spend it. A batch with a `limit` keeps the bound
on each debit, since the limit records the lowest balance that an audit accepts.
