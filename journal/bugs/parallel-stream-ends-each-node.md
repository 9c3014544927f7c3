# A procedure whose parallel stream filled the heap ended a node at each resend

Kind: crash. State: partly fixed; the rest is a [known issue](../../docs/known-issues.md#open-bugs).

**Found by** an independent tester (a model), on real nodes. Guarantee 11 was narrowed at first, and has its former clause again.

**Cause.** The [brake and the quarantine](../calls-that-kill.md) both went by what the run's own thread had allocated.

**Fix.** `OtherThreads` has every other thread that runs a jar's code count its own allocations at the brakes. After each thousandth of the heap it looks for room, and fails if two collections leave under a quarter.
No brake reaches such a thread inside the JDK. So the watcher also adds up what they allocate without looking. After a quarter of the heap, or any such failure, the runs that were under way meanwhile are named to the peers. Garbage alone names nobody, unless the JDK makes that much in one go.

**The same mistake elsewhere.** A method of over 24,000 bytes got no brake, for fear that it would outgrow its jumps. It now goes without only if a method of its class really does.

**A failed try.** At first the threads counted only once the watcher had seen a long run. In about 30 such calls on busy nodes with 1 GiB, one node still died. I did not trace that, but the watcher also writes a file, and eight threads fill such a heap while it waits. So they now always count. The heap still filled once more, and [left half a node](full-heap-leaves-half-a-node.md). The run's own thread depends on the watcher too, so that file is now written by another thread.

**A sound call that failed.** On real nodes, a parallel stream that only made 2 GB of garbage was refused: its other threads filled the heap again while its own waited for each collection. They now wait too, and what is allocated during a collection is counted out. No test holds that.

**Not taken.** Stopping the threads that a run has made when the run is stopped. A pool that a library starts on first use would be dead for all later calls.

**What is left.** Allocation inside one call of the JDK or in an initialiser can still end or stall the first node, and a loop on another thread is not stopped.

**Tests.** `ApplicationLoaderTest.aRunsOtherThreadsFailOnlyIfTheHeapStaysFull`, `otherThreadsThatFindRoomAreAThreatOnlyIfTheyObeyNoBrake` and `anEndlessRunInALongMethodIsStopped`.

**Cost.** Each brake reads two more words, and on other threads it costs some nanoseconds. Nothing says for which run a thread works. So if a node dies in such a call, a sound one that ran beside it is barred too.
