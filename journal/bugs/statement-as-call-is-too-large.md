# Among 180 banks, `ledger.statement` with a time is refused as a call

Kind: promise. State: open.

## Who found it

A model testing the clients and the ledger at 9bd4e92.

## How it showed

`TOO_LARGE`, for 1,001 ranges. As a query it works.

## The cause

The search by time probes two ranges for each other bank, several times, and a call must validate each. `until` now
searches too.

## The fix

None was tried.

## The test

`LedgerOnTheStoreTest.aStatementSinceATimeAnswersAsACallAmongManyBanks`, as a known issue.
