# A sound query gets `PROCEDURE_FAILED` on a node that is short of processor time

Kind: promise. State: open.

**Found by** the outside check at 26a20ac, in one long run at a load average of about 100 on 32 cores.

**How it showed.** Two statements of one account "ran past the limit of 5000 ms", on a node that had just been confirmed after a wipe. Its first call of every other procedure took 1.5 to 4 s.
Ten seconds later the same query took 0.6 s. The refusal is true, and nothing was written, but it tells the caller not to try again.

**Cause.** The limit counts the time in which the process runs, as the manual says, and not what the run's thread gets of it. Queries run at a lower priority than writes, and a first run has classes to load.

**Fix.** None. These were weighed, and not built:

- Answer `UNAVAILABLE` if the thread had little processor time. A procedure that blocks has little too, and so does one that loops on a busy node. Clients would carry it from node to node, and lose a thread on each.
- Leave out the thread's wait for a processor, which the kernel counts. That misses its waits for a class that another starved thread is loading, and a loop would hold its keys for many times the limit.

**Test.** `RunningClockTest.aQueryThatWaitsAsLongForAProcessorIsNotBlamed` is a known issue. The outside check still blames such an answer, so it can fail on a machine that is starved as badly.
