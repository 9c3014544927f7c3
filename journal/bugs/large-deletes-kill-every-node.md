# A Committed delete of large values ran every node out of heap, again at each restart

Kind: loss. State: fixed.

**Found by** a model testing release 0.1.0.

**Cause.** The drain cut its work by the batches' bytes, and did not count the old values that go into the history.

**Fix.** Version 0.2.0 had mended it: see [replaced values](../replaced-values.md). The same work freed the buffers that stayed at their
largest size for each table.

**Test.** `MemoryBudgetTest.aHeapOf64MibAppliesIt`, whose case "many tables" has the buffers. It was not run on 0.1.0.
