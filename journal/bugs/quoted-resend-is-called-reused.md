# An unchanged resend with `numbers=strings` was called another request after a deployment

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0.

**How it showed.** A new version renamed a numeric argument. The same bytes then got `REQUEST_ID_REUSED`.

**Cause.** The node takes quotes off by the present argument type, before the call is fingerprinted.

**Fix.** Such a call is marked by white space. If its fingerprint differs from the stored one, `QuotedNumbers` tries it with all numbers bare, all
quoted, and then with ever more fields changed, up to 256 ways.

**Rejected.** A fingerprint that ignores quotes would differ from those that 0.3.0 stores and computes, so resends would fail during the upgrade. The
first attempt's argument type may be gone with its jar.

**Test.** `ResendsTest.quotesAroundNumbersMakeNoOtherRequestIfTheNodeDecidedAboutThem`.

**Cost.** The search is complete for seven numeric fields. Beyond that a deployment that changes many at once can still give the old error. With
`numbers=strings`, calls that differ only in such quotes are the same request.
