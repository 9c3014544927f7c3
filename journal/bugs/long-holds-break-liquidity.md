# One bank's holds made `ledger liquidity` fail for all banks

Kind: promise. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

A member placed 17,000 holds with messages of 4 KiB. The operator got `TOO_LARGE`, and no bank.

## The cause

The query limited the number of holds that it read, but not their size.

## The fix

It counts bytes too, for a bank and for a page, and leaves out only that bank's sum.

## The test

`LedgerOnTheStoreTest.oneBanksLongHoldsCostOnlyItsOwnSumOfThem`.
