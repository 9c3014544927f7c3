# Stored results of reads, the collection of large values and the sweep of request IDs outgrew their budgets

Kind: crash. State: fixed.

**Found by** models testing and reviewing release 0.1.0.

**Fix.** Version 0.2.0 had mended all three. A call that only read stores no large result. A compaction keeps no buffer for each file of
values. Dated request IDs [leave in whole files](../request-ids.md).

**Test.** In that order: `ResendsTest.aCallThatOnlyReadsStoresNoResultAndItsResendReadsAgainButNeverWrites`, `LargeValueCollectionTest` and
`RecordTest.expiredRequestIdsGoWithoutADeleteForEach`. They were not run on 0.1.0.
