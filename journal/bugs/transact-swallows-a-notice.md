# `transact` swallowed the notice of a lost write

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0.

**How it showed.** A body read through the client, and not through its transaction, after an earlier write had become Invalid. `transact` ran it again
and committed a copy of the old value.

**Cause.** `ROLLED_BACK` means both that a snapshot was undone and that the client's write is lost. Only the transaction's own reads told the two
apart.

**Fix.** The error itself is marked as a notice, whichever read throws it. If `transact` has to answer `UNKNOWN` instead, the notice is owed again.

**Test.** `ReadsTest.aTransactionThatReadsThroughTheClientDoesNotSwallowTheNoticeOfAnInvalidWrite`.

**Cost.** None.
