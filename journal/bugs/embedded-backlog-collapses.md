# A backlog on one key all but stopped an embedded store

Kind: crash or hang. State: fixed.

**Found by** a model testing [the fix that gave reruns to their callers](embedded-update-never-returns.md), which made an old fault much worse.

**How it showed.** 20,000 virtual threads each scanned and updated one key. The store made 10 to 20 updates a second.

**Cause.** Every waiter woke each 50 ms and took the writer's lock, to see whether a reservation had lapsed. The one thread that a rerun needed queued behind them all.

**Fix.** After its first look a waiter sleeps, unless it is the `Lookout`. That one goes on looking, and wakes the next when it leaves. Virtual and platform threads have one each, as the first kind may lack a carrier. Sleepers still look once a minute.

**Test.** `ContendedUpdatesTest.onlyOneOfManyWaitersKeepsWaking`, seen to fail without the fix, and `LookoutTest`. One run each of the tester's program, on a crowded machine:

| Tasks | Before | After |
| --- | --- | --- |
| 20,000 that scan | 395 in 29 s | all in 12 s |
| 20,000 that get | all in 26 s | all in 5 s |
| 60,000 that scan | 197 in 35 s | all in 28 s |

**Cost.** None seen.

**Rejected.** A poll that grows with the number of waiters: those who began in a crowd would see a lapse late. A thread of the store's own: it can fail to start, and a store in memory has none.

**Wrong guess.** The test's first form passed without the fix, as it also counted the clock readings from before the wait.
