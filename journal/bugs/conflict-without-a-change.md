# A client transaction got `CONFLICT` for a key that had not changed

Kind: wrong answer. State: fixed. Nothing was written or lost, and a client that read again and resubmitted got through.

**Found by** seed 418 of `bin/simulate --readers`. Its revocations and upgrades write settings, and each such write sends all
transactions in flight into a rerun. The usual seeds write no setting, so their client transactions hardly ever met in one.

**Cause.** Each call of a rerun sees the writes that those before it are predicted to make, and the sequencer checks such a read by its
value. A client transaction compares versions instead. Say that A would write seat 1 again with the value that it has, and that B has read seat 1.
B fails on A's predicted version. If A then gets no ID, the value is still as predicted, so B's failure passed the check and was sent.

Reading that code showed a second case, which a test then confirmed. A transaction had read a key as absent and also scanned over it.
Somebody deleted the absent key. The range counted as written, and since the key was among the reads, that was taken for a sure conflict.

**Fix.** Once a prediction of a rerun has not come true, a later client transaction that failed runs again. A key that was read
is a sure conflict only if that read itself no longer holds.

**Test.** Both tests of `ConflictsTest`, which failed before.

**Rejected.** Ending the rerun at the first client transaction that reads a predicted key, as is done for `Row.version()`.
All losers on a busy key would then need a second trip to an executor to hear of their true conflict.
