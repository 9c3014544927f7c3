# Behind a connection pool, a read could lack the client's own write in silence

Kind: wrong answer. State: fixed.

**Found by** a model reading the manual against the brief at a67a63e. The manual admitted it.

**How it showed.** A Pending write was undone, and the read came on another connection of the pool.

**Cause.** The node remembered writes for each connection only.

**Fix.** For HTTPS and unary calls it also remembers them [for each identity](../own-writes.md). The first current read without
`after` is told, on whatever connection.

It now also keeps them [through a restart](restart-forgets-a-notice.md), and for each certificate and client address. So a program on
another machine, or with a certificate of its own, no longer uses up the writer's notice: `PooledWritesTest.aProgramElsewhereDoesNotUseUpTheWritersNotice`.
That test needs the new class, so it was not run on the old code.

**Programs with one certificate and one address** now name themselves with [a token](../own-writes.md).
`CutOffIT.theNoticeOfAWriteWithATokenGoesToThatTokenAlone` was seen to fail without that.

**What cannot be prevented without a token.** Take a lost write, and then two reads on new connections with the same certificate and address. If one
program sent both, the second must succeed, as the notice says. If another sent the first, the second must fail. The node gets the same bytes either
way. So such callers are [no longer told Pending](notice-goes-astray.md). A
proxy that spreads requests over nodes is outside the promise, which is for one node. It needs `after`.

**Test.** `CutOffIT.onlyTheNoticeOfALostWriteLetsLaterReadsGoOnWithoutIt`. On the old code that test fails at an earlier line. A
tester's script showed this case there. The outside check used to forbid `ROLLED_BACK` for another connection's write. It now
allows one such notice, on the node that took the write, and its own tests plant a second one, one from another node, and one
for a write that was never Pending.

**Cost.** After a rollback, one read of another program with the same identity may fail with `ROLLED_BACK`, and must be repeated.
