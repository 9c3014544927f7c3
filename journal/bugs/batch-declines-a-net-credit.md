# A batch that leaves an account beyond its credit better off is declined, if any of its calls debits it

Kind: promise. State: open.

## Who found it

A model testing the clients and the ledger at 9bd4e92.

## How it showed

An account at -500, its credit cut to 0, is paid 100 and pays 10: `insufficient_funds`. The same legs settle as a
netting.

## The cause

Each debit sets the bound of zero, whatever the sign of the sum.

## The fix

None was tried. A batch would have to collect its calls' adds, and set the bounds at its end. The decline moves no
money.

## The test

`LedgerOnTheStoreTest.anAccountBeyondItsCreditNeedsFundsOnlyForTheSumOfABatch`, as a known issue.
