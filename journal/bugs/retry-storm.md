# More contending calls in flight meant far fewer commits, and elections

Kind: crash or hang. State: fixed.

**Found by** a model testing release 0.1.0 on real nodes.

**How it showed.** 55,000 commits a second fell to about 200 with 9,000 calls in flight, and the leader was deposed.

**Cause.** Each release validated every waiter again, on the core thread.

**Fix.** 0.2.0 had mended it, with [lines](../retry-storm.md) and [a window for each identity](../crowded-leader.md). I ran the original case once, on three real nodes on a machine that was
busy with other work. It committed 2,300 to 3,800 a second with 450 in flight, still warming up, and 7,300 to 15,200 with 45,000, with no error or election.

**Test.** `RetryStormTest` and `WritePathTest.aCrowdOfContendingCallsWaitsAtItsOwnNodeAndDelaysAnotherIdentityLittle`. I did not see them fail, as the faulty code is gone.

**Cost.** None beyond that of 0.2.0.
