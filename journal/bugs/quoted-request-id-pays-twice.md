# A payment under a quoted `Idempotency-Key` was then "cancelled", or paid again

Kind: wrong answer. State: fixed.

**How it showed.** The IETF's draft puts this header's value in double quotes. A write under `"pay-1"` was Committed. The look-up of `pay-1` said "has not run", its cancel said "cancelled", and the command line paid again under it.

**Cause.** An ID is its bytes, and the header's quotes were among them. This is the third such pair of spellings, after [blanks](padded-request-id-pays-twice.md) and [Latin-1](latin-1-request-id-pays-twice.md).

**Fix.** `RequestSpelling` refuses text in double quotes. It is in the store, so every interface has the same rule, and it is asked only after the search for an earlier attempt. So a quoted ID that 0.2.0 stored can still be resent, looked up and cancelled. A look-up or cancel that finds no `pay-1` also looks for `"pay-1"`, and names that transaction.

**Rejected.** Stripping the quotes makes the resend of a stored request a new one. Refusing them in the HTTP layer denies such a resend its outcome.

**Test.** `ResendsTest.anIdInQuotesIsNeitherRunNorCalledAbsentOrCancelled` and `aRequestThatRanInQuotesIsFoundWithThemAndNotCalledAbsentWithout`, both seen to fail without the fix.

**Cost.** One more key is read for a look-up or cancel that finds nothing. A write does not look for its quoted twin, as every payment would pay for that. So a program must settle its open requests with their quotes before it drops them. The changelog has the step.
