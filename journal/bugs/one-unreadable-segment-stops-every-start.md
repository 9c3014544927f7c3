# One old log file that could not be read stopped every start

Kind: crash or hang. State: fixed.

**Found by** a model testing [an earlier fix](passing-read-error-trims-the-log.md) on real nodes at 55806fe.

**How it showed.** Every read of one flushed segment of over 64 KiB gave `EIO`. Each start exited with "Input/output error", which named no file, though the state held all its entries.

**Cause.** The check for a disk that is out of reach counted the ends of segments that fail, and one file has two. The earlier fix had begun to make that check for flushed segments too.

**Fix.** It counts files, as the manual says: the node exits if several fail, or if no end can be read. The message names them.

**Tests.** `PassingErrorTest.oneFlushedSegmentDoesNotEndTheStartThoughBothItsEndsCannotBeRead` and `aLoneSegmentThatCannotBeReadEndsTheStartAndIsNamed`, seen to fail without the fix. The tester's node serves 20 of 20.

**Cost.** If the one file is still needed, the node now makes a [provisional cut](passing-read-error-deletes-the-log.md) where it exited. So a lone node needs `recover` even if the error passes.
