# A sound query gets `PROCEDURE_FAILED` on a node that is short of processor time

Kind: promise. State: fixed.

**Found by** the outside check at 26a20ac, in one long run at a load average of about 100 on 32 cores.

**How it showed.** Two statements of one account "ran past the limit of 5000 ms", on a node that had just been confirmed after a wipe. Its first call of every other procedure took 1.5 to 4 s.
Ten seconds later the same query took 0.6 s. The refusal is true, and nothing was written, but it tells the caller not to try again.

**Cause.** The limit counts the time in which the process runs, as the manual says, and not what the run's thread gets of it. Queries run at a lower priority than writes, and a first run has classes to load.

**Fix.** A query is not charged for its thread's wait for a processor, which the kernel counts (`ProcessorWait`). It is still charged a fiftieth of its time, so a loop ends. The count is read at most every 50 ms on each thread, and again only when a query is past the limit by the clock.

Calls that write are charged as before. They run at the highest priority, and one that loops would hold its keys for many times the limit. A query's wait for a class that another starved thread is loading also still counts.

Answering `UNAVAILABLE` if the thread had little processor time was weighed, and not built. A procedure that blocks has little too, so clients would carry it from node to node, and lose a thread on each.

**Test.** `RunningClockTest.aQueryThatWaitsAsLongForAProcessorIsNotBlamed`, which was a known issue until then.
