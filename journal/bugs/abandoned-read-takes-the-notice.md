# A read that nobody waited for used up the one ROLLED_BACK, and the next read stepped back in silence

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at a67a63e.

**How it showed.** A Pending write, a cut-off leader, and a current read whose thread was interrupted. At 9bd4e92 that case passes
only because its read is answered before the interrupt.

**Cause.** The operation lives on after its caller has gone, and it dropped the ID as soon as a node said `ROLLED_BACK`.

**Fix.** The ID goes only if the error reaches a caller: the future was still open, and no `get` on it had timed out or been
interrupted (`CallFuture`). Reads now return the operation's own future, since cancelling a derived one shows nothing. The rule
itself is [shared with the nodes](../own-writes.md).

A caller who derives a future with `thenApply` and gives that one up cannot be seen. Its callbacks do get the error.

**Test.** `ReadsTest.aReadThatWasGivenUpLeavesTheNoticeForTheNext`, seen to fail.

**Cost.** A caller who times out and then waits again is told twice.
