# A copy of the state was wasted by a pause, a bad file or an election, and an outage of 16 minutes called for one

Kind: promise. State: fixed.

**Found by** models reading release 0.1.0. None of it was seen in a run.

**Fix.** Version 0.2.0 had mended it: see [checkpoint transfer](../checkpoint-transfer.md). Whole files are kept from one attempt to the
next, every member holds its log until the replica has caught up, and the log is kept up to `log_disk`. Nodes' certificates, which all
expired together, now expire two weeks apart.

**Test.** In `TransfersTest`: `aCopyThatTheLogHasLeftBehindGoesOnFromTheFilesThatANewerOneShares`,
`aDamagedChunkIsNoticedAndOnlyItsFileIsFetchedAgain` and `everyMemberHoldsItsLogUntilTheReplicaHasCaughtUpEvenAfterARestart`. Also
`SegmentedLogTest.trimmingWaitsForTheBudgetTheEngineAndOtherReplicas` and
`SetUpIT.noTwoNodesCertificatesExpireTogetherEvenIfRenewedTogether`. They were not run on 0.1.0.

**What is left.** A source whose own file is bad is left for another, which shares no files with it.
