# A blocking write in a callback was refused, and committed all the same

Kind: promise. State: fixed.

**Found by** a model testing the clients, at 13a4228.

**How it showed.** `writeAsync(a).thenApply(o -> client.write(b))` threw "a callback must not block", and `b` was Committed. A program that paid again would pay twice.

**Cause.** The guard was in the wait, which comes after the write is queued.

**Fix.** `write`, `submit`, `cancel`, `transact` and the administrator's commands ask before they queue anything.

**Test.** `WritesTest.aBlockingWriteInACallbackIsRefusedBeforeItIsSent`, seen to fail without the fix.

**Cost.** None.
