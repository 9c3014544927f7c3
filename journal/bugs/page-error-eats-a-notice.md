# Acknowledging a page's error cleared the notice of an undone write

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes, before 0.4.0 was released.

**How it showed.** A scan's next page failed with `ROLLED_BACK` for another caller's ID. The program acknowledged that, and read on without its own
later write.

**Cause.** [The new acknowledgement](notice-goes-astray.md) took any Invalid ID, and cleared that term's writes from there on.

**Fix.** It counts only if it names the very notice that is owed.

**Test.** `PooledWritesTest.acknowledgingAnotherIdOfTheTermLeavesTheNotice`.

**Cost.** None.
