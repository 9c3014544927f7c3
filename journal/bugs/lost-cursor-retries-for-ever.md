# After a restore, a bank's cursor was told to retry for ever

Kind: wrong answer. State: fixed.

**How it showed.** A cursor that followed a lost payment got a retryable `UNAVAILABLE` from `ledger.statement` and `ledger.payments`, while the feed said `LOST`.

**Cause.** A procedure sees only that a row is missing, so the ledger had one error for "not yet" and "never".

**Fix.** That error now carries the awaited ID. `Standing.finalForm` turns it into `LOST` or `ROLLED_BACK` once the node's committed history rules the ID out, for a query and for a call. The embedded store does the same from its own terms. Any application's procedure can use this.

**Test.** `LostIdsTest.aCursorIsToldToRetryOnlyWhileItsIdCanStillArrive` and `LedgerOnTheStoreTest.aCursorAfterAPaymentThatWasRolledBackGetsAFinalError`. A restore of three real nodes showed the fault before the fix, and not after it.
