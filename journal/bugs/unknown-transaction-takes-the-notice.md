# A `transact` that ended UNKNOWN used up the one ROLLED_BACK

Kind: wrong answer. State: fixed.

**Found by** a model testing the core at b58e6aa, in a record of requests under faults.

**How it showed.** A Pending write was lost together with a transaction's commit. `transact` failed with `UNKNOWN`, and the next
current read gave the older value in silence.

**Cause.** The transaction's next try took the notice. With an earlier try in doubt, any error is turned into `UNKNOWN`, so the
caller never saw it.

**Fix.** While a try is in doubt, the transaction's reads fail with the notice but leave it owed.

**Test.** `ReadsTest.aTransactionThatEndsUnknownLeavesTheNoticeForTheNextRead`. It was seen to fail without the fix.

**Cost.** None.
