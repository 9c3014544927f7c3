# `"level": "none"` for one account was Committed, and did nothing under a grant on the whole bank

Kind: security. State: fixed.

## Who found it

A model testing the ledger, import and access rules at a67a63e.

## How it showed

The grantee then emptied that account. 0.2.0 declined this under a grant to spend, but under a grant to read it still
reported success.

## The cause

The call deleted a row that was not there, and either row gives the right.

## The fix

Any level below that of the wider grant is declined `wider_grant`.

## The test

`AccessTest.aWithdrawalThatWouldLeaveTheGranteeReadingIsDeclined` failed without the fix. Its neighbour has the case of
spending.
