# Small calls that wrote 8 MiB each killed one leader after another

Kind: crash or hang. State: fixed.

**Found by** a model testing release 0.1.0 on real nodes.

**How it showed.** 500 such calls in flight exhausted the leader's heap, and their resends the next one's.

**Cause.** Admission charged a call by its request, not by what it wrote.

**Fix.** 0.2.0 had mended it: [credit](../one-write-path.md) is charged by the bytes of the run. In the original case on three real nodes, all 500 now commit in one term.

**Test.** `HeavyCallsIT.callsThatTogetherWriteMoreThanTheHeapAllCommit` and `WritePathTest.tinyRequestsThatWriteMuchAreRunOnlyAsFastAsThereIsRoom`. I did not see them fail, as the faulty code is gone.

**Cost.** None beyond that of 0.2.0.
