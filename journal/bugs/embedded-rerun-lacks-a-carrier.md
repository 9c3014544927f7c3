# A contended `update` failed when a virtual thread only lacked a carrier

Kind: promise. State: fixed.

**Found by** a model testing [the fix that gave reruns to their callers](embedded-update-never-returns.md), which caused it.

**How it showed.** Other work held every carrier for 7 s. Updates of 0.2 ms failed with "has not returned", on platform threads too. Nothing was written.

**Cause.** A rerun went to the caller of its first call, and its time ran from the sending, not from its start.

**Fix.** An embedded rerun is timed only while it runs, so neither the wait to begin nor the wait to hand it back counts. It goes to a platform thread if its row has one, so that no such thread waits for a carrier. The sequencer now looks at all reruns that are away, since the oldest need not be the first to be overdue. A node's reruns are timed as before.

**Test.** Two cases in `StuckRerunsTest`, and `ContendedUpdatesTest.aPlatformThreadsCallNeedsNoCarrier`, each seen to fail without the fix. The tester's program had no error in three runs.

**Cost.** A row of virtual threads waits for as long as the one that is to run it has no carrier, as at any lock. Those behind it on the key wait 250 ms for each such row. That wait [could be endless](embedded-pinned-waiter-hangs.md), and now has a bound.

**Rejected.** Only starting the time later. A platform thread could then wait without a bound for a virtual one.
