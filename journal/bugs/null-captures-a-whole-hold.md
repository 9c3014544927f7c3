# `"amount": null` captured a whole hold

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on a real node.

**How it showed.** JavaScript sends NaN as `null`. A capture with that amount paid all of a hold of 1,000,000. The manual knew, and only advised checking the amount.

**Cause.** A field that was `null` and one that was left out were bound alike, and leaving out means "all".

**Fix.** A record's field can be marked `@RefusesNull`. The ledger marks each argument of a write whose absence means "all", "no limit" or "clear it". A commit over HTTPS refuses `null` for a number, since an add's missing `min` is no bound.

Jackson's `Nulls.FAIL` was not used: it treats a record's missing field as null too, and its annotation would take captures off the fast path. Queries still take `null`, because they move no money, and the example gateway of 0.4.0 sends `"since": null`.

**Test.** `NullArgumentsTest`, and `HttpRoutesTest.aMistakeIsRefusedByName`.
