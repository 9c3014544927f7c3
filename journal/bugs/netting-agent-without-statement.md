# A bank that sent many nettings for others could get no statement

Kind: promise. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

After 51,000 nettings in which the sender had no leg, its statements failed with `TOO_LARGE`, also that of the cycle before.

## The cause

The sender gets a row even with no legs. `BankRecords` passed such rows in a loop of its own, which the limits of a page did not count.

## The fix

Such a row is a step of the page like any other, so a page can end on it.

## The test

`LedgerOnTheStoreTest.aBankThatNetsOnlyForOthersGetsItsStatementInPages`.
