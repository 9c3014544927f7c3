# One thread's `update` did not return while others contended for a key

Kind: crash or hang. State: fixed.

**Found by** a model testing the core at 0b9e599.

**How it showed.** Eight threads updated one key of an embedded store for 20 s. Seven made about 2,000 calls each. The eighth made one, which returned when the others stopped.

**Cause.** A rerun went to the thread whose flush had sent it. Handing one back flushes, so that thread got the next too, and never looked at its own outcome.

**Fix.** A rerun goes to the caller of its first call, which is waiting for it anyway. So no thread works for others once it has its outcome, and none holds two reruns. A later fix [prefers a platform thread](embedded-rerun-lacks-a-carrier.md) of the row.

That runs more reruns side by side, which led the fixer to a second fault: with four under way for over 250 ms, on any keys, a fifth got `OVERLOADED`. That limit guards a node's pool of threads. The embedded store has none, and is now exempt.

**Test.** `ContendedUpdatesTest`, a case for each, both seen to fail without the fix. In the original case every thread now makes about 1,845 calls, the longest in 41 ms.

**Cost.** Each rerun wakes a thread. Eight threads that read and write one key made 52,000 and 54,000 updates a second, against 97,000 and 202,000, on a crowded machine. Calls that lose no race are as before.

**Not tried.** A shared list of reruns for whoever still waits. A plain `put`, or a commit with its lock, could then still be caught in a stranger's slow body.
