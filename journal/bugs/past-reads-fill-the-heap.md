# Reads of an earlier version ran a small node out of heap

Kind: crash. State: fixed.

**Found by** a model testing storage at a67a63e.

**How it showed.** In two ways, on a node sized for 2 GiB. Ten banks scanned one row each from before they had deleted 40 MB. Or twelve read
the neighbours of a row of 1 MB that had been rewritten 400 times.

**Cause.** A scan gathered deleted rows up to a fixed size, about 48 MiB with its copies, on each of sixteen threads. And all of a key's
undo records lay in one block, which was copied whole.

**Fix.** The slice is a 384th of the heap, up to 8 MiB. Version 0.2.0 had already split a key's records among blocks.

**Test.** `MemoryBudgetTest.aHeapOf64MibAppliesIt` now scans too, and runs out of heap at 9bd4e92.
`aMuchRewrittenRowIsNotCopiedWholeToReadItsNeighbours` is new, and passes there.

**Cost.** Under a heap of 3 GiB, a long scan of the past takes more slices. It was not timed.
