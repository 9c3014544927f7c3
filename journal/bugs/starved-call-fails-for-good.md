# A sound call failed for good on a node that was short of processor time or heap

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on a real node of release 0.5.0 with five busy processes a core. The fault with the heap was [known from reading](statement-fails-before-the-index-is-built.md).

**How it showed.** Of 16 first statements, 7 got `PROCEDURE_FAILED`, and so did batches of payments on a busier machine. Two tests of `RunningClockTest` failed at a load of over 300.

**Cause.** A run was charged all of its time, less what was [known to be excused](starved-query-is-blamed.md): a query's own wait for a processor. So a wait for a class that a starved thread was initialising was charged in full, and a write was excused nothing.
A fiftieth was always charged. The two tests run the clock 25 times as fast, so that floor failed them after 10 s. Their 20 ms at the lowest priority take longer than that beside ten other threads.
The guard of the heap blamed any run that had allocated a sixteenth of a full heap.

**Fix.** A run is charged only what is [shown to be its own doing](../charging-a-run.md). A run that is stopped in a full heap gets `UNAVAILABLE` unless it has allocated a quarter of that heap. The same holds for read rules and the other guarded functions.

**Test.** `RunMeterTest`, `WatchdogTest.aCallThatHasHadNextToNoProcessorTimeIsLeftToRun`, `GuardTest.aFunctionThatHasAllocatedLittleIsNotBlamedForAFullHeap` and `UnindexedQueryTest`.

**What is left.** A run that waits for the result of a virtual thread counts as blocked even if that thread is starved. A run that has made a quarter of the heap in garbage is blamed if other work fills the heap just then.
