# A scan with `appended_after` skipped Committed payments when that ID was Invalid or lost

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at eca52f2, on three real nodes.

**How it showed.** A poller's last ID turned Invalid. Ten payments were then Committed, and its scan gave no rows and no error. After a restore, it missed six of ten.

**Cause.** HTTPS and `Snapshot.scanInStretches` kept only the ID's sequence number, which is used again after a rollback or a restore.

**Fix.** Both send the whole ID too, in the new field `span_ids`. The node waits until it is Committed, and fails as it does for `after`.

**Test.** `CutOffIT.aWriteThatBecomesInvalidIsShownNowhereAndItsConnectionIsToldOnce`, seen to fail without the fix.

**Cost.** A scan from a Pending ID waits for its commit. One with an ID that has not been issued gets `UNAVAILABLE`. Bare sequence numbers, on gRPC and in `scanAppended`, are still unchecked.
