# The embedded store failed a transaction because its process was paused

Kind: wrong answer. State: fixed.

**Found by** the model that [mended this for nodes](paused-query-is-blamed.md), which left it as a lead.

**How it showed.** A process was stopped for 6 s within `update`, which then threw `PROCEDURE_FAILED`. Nothing was written.

**Cause.** Runs were timed by the machine's clock.

**Fix.** A store in a folder times them by `RunningClock`, as a node does.

**Test.** `PausedProcessTest`, seen to fail without the fix.

**Cost.** A thread for each open store, which wakes 40 times a second. `inMemory`, which is for tests and need not be closed, still counts a pause.
