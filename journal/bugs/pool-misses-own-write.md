# Behind a connection pool, a read could lack the client's own write in silence

Kind: wrong answer. State: partly fixed.

**Found by** a model reading the manual against the brief at a67a63e. The manual admitted it.

**How it showed.** A Pending write was undone, and the read came on another connection of the pool.

**Cause.** The node remembered writes for each connection only.

**Fix.** For HTTPS and unary calls it also remembers them [for each identity](../own-writes.md). The first current read without
`after` is told, on whatever connection.

What remains: a node cannot tell two programs of one identity apart, so either may get that notice, and it forgets at a restart. A
proxy that spreads requests over nodes is outside the promise, which is for one node. All three need `after`.

**Test.** `CutOffIT.onlyTheNoticeOfALostWriteLetsLaterReadsGoOnWithoutIt`. On the old code that test fails at an earlier line. A
tester's script showed this case there. The outside check used to forbid `ROLLED_BACK` for another connection's write. It now
allows one such notice, on the node that took the write, and its own tests plant a second one, one from another node, and one
for a write that was never Pending.

**Cost.** After a rollback, one read of another program with the same identity may fail with `ROLLED_BACK`, and must be repeated.
