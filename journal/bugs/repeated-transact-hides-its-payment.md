# A repeated `transact` reported "insufficient funds" for a payment that it had made

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients, at 13a4228.

**How it showed.** A body threw unless a balance covered its debit. `transact(requestId, body)` ended `UNKNOWN`, though it was Committed. The repeat read its own debit, and the caller got the body's exception, as for a request that never ran.

**Cause.** Only the cluster knows that an ID has run, and a body that throws sends nothing.

**Fix.** When a body under the caller's own ID throws, the client looks the ID up. If it has run the call fails with `REQUEST_ID_REUSED`, and if the look-up cannot tell, with `UNKNOWN`.

**The first fix was too narrow.** A model testing the clients at 0b9e599 showed two ways past it. A body that threw a `TidemarkException` was taken for a failed request. And the look-up shows only what is Committed, so it missed
a first call whose Pending debit the body had just read, which is the usual state after `UNKNOWN`. Now every exception but `ROLLED_BACK` leads to the look-up, and that waits until the version which the body read is final. If it is Invalid, the body runs again.

**So was the second.** At e81c006 a third model threw a checked exception, as Kotlin does freely, and an `AssertionError`. Only `RuntimeException` was caught, also where a try in doubt makes the answer `UNKNOWN`. Now anything is
(`RepeatedTransactTest.aFailedAssertionInARepeatHidesNoEarlierOutcome`, seen to fail).

**Rejected.** Cancelling the ID, which would also stop an earlier attempt that is still on its way. It would use the ID up at the first lack of funds. Such an attempt commits only if all that it read is unchanged, and on those values the body had not thrown.

**Tests.** `WritesTest.aBodyThatThrowsDoesNotHideAnEarlierCallUnderItsRequestId` and `RepeatedTransactTest`, seen to fail without the fix.

**Cost.** A wait for a commit and one linearizable read when such a body throws, both within the call's timeout. A read that uses all of it up now ends in `UNKNOWN`. Where 0.1.0 has forgotten IDs, a look-up can vouch only for a UUID of version 7, so under any other ID the body's exception arrives as the cause of `UNKNOWN`.
