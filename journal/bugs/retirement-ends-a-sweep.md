# A sweep ended for good when a period retired, or filled the heap with large rows

Kind: crash or hang. State: fixed.

**Found by** an independent tester (a model), on real nodes. A sweep of a record table made no call once any period had retired. And a swept table with 520 rows of 1 MB ended each leader in turn with `OutOfMemoryError`.

**Cause.** Both came from the walk's plain scan. That refuses a range which reaches retired rows, and its page of 500 rows had no limit on bytes. Nor had a page of calls.

**Fix.** The walk scans the rows that are kept, and both kinds of page end at 4 MiB. A row that retires before it falls due is not swept, and the manual says so. Keeping such rows back would let one application stop all retiring.

**Tests.** `SweeperTest.aRecordTableIsStillSweptOnceAPeriodHasRetired` and `largeRowsAreReadAndCalledForAFewAtATime`, both seen to fail without the fix.
