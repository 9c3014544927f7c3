# A new replica failed a statement for good while it built its index

Kind: promise. State: fixed.

**Found by** `drill design-size` on [seven machines](../release-on-seven-machines.md#the-second-visit), at 05b34f83.

**How it showed.** An empty replica served 65 s after its start. Its index of the record then had two thirds of the import. The first page of a statement took 4.9 s, and a later one ended with `PROCEDURE_FAILED`, which a client takes as final. Any other node would have answered.

**Cause.** Without the index, a page reads up to 20,000 of its bank's entries, and a query has 5 s. The replica had been so slow to catch up before that its index was always ready first.

**Fix.** A query that runs out of time, after it has asked for an index that is still being built, gets `UNAVAILABLE`. That is what a stalled disk gives, and the Java client then asks another node.

A reviewer (a model) saw that an index whose code always throws would count as being built for good, on every node. It no longer does, until it has caught up once (`FailingIndexerTest`).

**That mended only the time.** In the next whole try the statement failed for good again, with `OutOfMemoryError`. The replica's backlog and its rebuild kept 1.9 of its 3 GiB of heap, against 0.2 to 0.6 on the others, and the guard of the heap blames any run that allocates much in a full heap.
Such a query now gets `UNAVAILABLE` too. The guard itself is unchanged, so by reading it can still blame a large query that uses no index, on a node that is catching up.

Keeping the node from serving until its index is built was rejected, since payments need none. So was refusing such queries at once: in a small store they are quick, and a restored cluster has no node with an index.

**Test.** `IndexedStatementsTest.aStatementThatRunsOutOfTimeMayBeAskedAgainUntilTheIndexIsBuilt`, and `UnindexedQueryTest`.
