# The guard suspended a sound function on a busy machine

Kind: promise. State: fixed.

**Found by** a model that read the guard, after two tests had each failed once on an overloaded machine.

**How it showed.** In a test, a function that had about 50 ms of processor time in 3 s was refused for the next 30 s. On a node that fails every read under a rule, or every stream of a type of event.

**Cause.** Waits for a processor were discounted only to decide whether a call counts as slow. One that did was then charged its whole time by the clock. There were two smaller gaps. The kernel counts a wait only once it is over, and the wait of the node's thread, which makes a rule's reads, was not counted at all.

**Fix.** At each poll the guard asks the kernel whether the function's thread is ready to run. If so it charges the processor time that the thread got, and otherwise the whole poll. Reads are discounted by the waits of both threads. A fiftieth of the time is always charged, so that a loop ends.

**Not taken.** Going by Java's state of the thread. It calls a thread runnable that waits for a socket, or for a class whose initialiser hangs, and each such call would keep a shared thread for 100 s.

**What is left.** A wait for a lock or a class that another starved thread holds still counts.

**Test.** `GuardTest.aFunctionThatOnlyWaitsForAProcessorIsNotSuspended`.

**Cost.** One read of `/proc` for each 10 ms of a slow call.
