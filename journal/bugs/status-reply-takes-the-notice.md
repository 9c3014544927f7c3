# After a question about its lost write, a connection's read stepped back with no `ROLLED_BACK`

Kind: promise. State: fixed.

**Found by** a model testing the core on real nodes, by a script and in recorded runs.

**How it showed.** A write turned Invalid, the client asked for its status, and its next read gave the older value. The manual promises one failed read, and the Java client gives it.

**Cause.** A node took a status reply for the notice, if that ID was the term's only loss. A poll by any program of the identity used it up too.

**Fix.** Only a failed read counts as the notice.

**Test.** `PooledWritesTest.aQuestionAboutTheStatusLeavesTheNotice`, seen to fail without the fix.

**Cost.** A client that polls must repeat one read after a rollback.
