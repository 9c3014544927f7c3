# Withdrawing everything left the grants on single accounts in force

Kind: security. State: fixed.

## Who found it

A model testing release 0.1.0.

## The fix

0.2.0 had mended it before this was checked. `none` with no account deletes those too.

## The test

`AccessTest.withdrawingEverythingAlsoWithdrawsGrantsOnSingleAccounts`. It was read against the report, and passes. It
was not run on 0.1.0.
