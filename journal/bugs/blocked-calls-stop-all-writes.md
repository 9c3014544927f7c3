# 32 calls of a procedure that blocked stopped every bank's writes, in silence

Kind: crash or hang. State: fixed.

**Found by** a model testing release 0.1.0 on real nodes.

**How it showed.** Nothing committed or was logged, and `status` said that writes were possible.

**Cause.** The calls held every executor.

**Fix.** 0.2.0 had mended it. A procedure may hold half of the executors, and the watchdog refuses, logs and names its calls. [Reruns](looping-procedure-keeps-its-thread.md) were mended later.

**Test.** `HeavyCallsIT.callsThatBlockStallNoOthersAndAreNamed` is the original case. `WritePathTest.blockedCallsHoldUpNoOthersAndAreRefusedAndNamedOnTheNodeThatRanThem` simulates it. I did not see them fail.

**Cost.** A call that never began is [`UNAVAILABLE`](stalled-disk-fails-paid-resend.md), so the Java client tries it until its deadline. So the test takes its client's 3 minutes. A shorter deadline for those calls
was tried and undone, as the other write could then stall unnoticed.
