# Polling `ledger.payments` by time missed payments

Kind: wrong answer. State: fixed.

## Who found it

A model testing release 0.1.0.

## The fix

0.2.0 had mended it before this was checked. Records are in commit order, a followed cursor misses none, and a request
can be looked up by its ID. [One cursor still could](empty-page-cursor-survives-rollback.md).

## The test

`ListingTest.pollingFindsAPaymentThatArrivedEarlierButCommittedLater`. It was read against the report, and passes. It
was not run on 0.1.0.
