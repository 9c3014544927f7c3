# With `-XX:+DisableExplicitGC`, a procedure's garbage counted as a full heap

Kind: failed call. State: fixed.

**Found by** an independent tester (a model), on a real node of release 0.4.0.

**How it showed.** A procedure that allocated 1 GB and kept 10 MB got `PROCEDURE_FAILED` in 13 to 20 of 20 calls.

**Cause.** `HeapShare` tells what a run keeps from its garbage with `System.gc()`. The option, which many operators set by habit, makes that do nothing.

**Fix.** `bin/tidemark` turns the option off after the operator's own. Java also needs that call to free direct buffers.

**Not taken.** Collecting through the diagnostic command `GC.run`, which ignores the option. It would not help direct buffers.

**Test.** `ArchiveIT.noOptionTurnsOffTheCollectionsThatANodeAsksFor`.
