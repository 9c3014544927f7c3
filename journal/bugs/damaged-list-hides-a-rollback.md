# The notice of a damaged list of Pending writes became a retryable error

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0.

**How it showed.** With a bit flipped in both `pending-0` and `pending-1`, the writer's first read was `UNAVAILABLE`, and its second gave the old
value.

**Cause.** Reads turn a `ROLLED_BACK` whose ID is not Invalid into `UNAVAILABLE`, because a local rollback proves nothing. The notice passed through
that rule, and had already counted as given. A read with `after` also skipped this notice, and the wait for writes from before a restart, which the
same tester found by reading.

**Fix.** Notices do not pass through that rule, and both checks hold for reads with `after`. The notice has an ID of term 0, so that a token
acknowledges it like any other.

**Test.** `CutOffIT.theNoticeOfALostWriteOutlastsARestartOfItsNode` with damage, and in `PooledWritesTest`, `theNoticeOfDamageOutlastsTheAcknowledgementOfAnotherId` and
`aReadAfterAnOlderIdWaitsForTheWriteAfterARestart`.

**Cost.** None.
