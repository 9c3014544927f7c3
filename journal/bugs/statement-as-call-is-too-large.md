# Among 180 banks, `ledger.statement` with a time was refused as a call

Kind: promise. State: fixed.

**Found by** a model testing the clients and the ledger at 9bd4e92.

**How it showed.** `TOO_LARGE`, for 1,001 ranges. As a query it worked.

**Cause.** The search by time probes two ranges for each other bank, several times, and every probe counted against a transaction's limit.

**Fix.** At the limit, a run depends on all that its scans asked for, and overlapping ranges count as one. That is more than it read, so it can only lose more races. It mends any
procedure that searches or pages. That alone was not enough: a scan of a record table also reads the frozen space of 0.1.0's rows, which doubled the count. That space
now counts once.

**Test.** `ManyRangesTest`, seen to fail without the fix, and `LedgerOnTheStoreTest.aStatementSinceATimeAnswersAsACallAmongManyBanks`, which was the known issue and now has payments to search.

**Cost.** None below the limit. A statement still has two separate ranges for each bank, so among about 500 it must be a query.
