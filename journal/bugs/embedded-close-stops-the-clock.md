# After `close`, callers in a row with a stuck body waited for ever

Kind: crash or hang. State: fixed.

**Found by** a model testing [the fix for pauses](pause-fails-a-rerun.md), which caused it.

**How it showed.** A body did not return from its rerun, and the program closed the embedded store. The other callers in that row never got their `UNAVAILABLE`.

**Cause.** A rerun is given up on by the running clock. Closing ended the thread that ticks it, so it stood still for good.

**Fix.** A closed `Ticker` goes on by the system's clock.

**Test.** `TickerTest`, seen to fail without the fix. In the tester's program both callers are now refused.

**Cost.** A pause after closing counts against a rerun. Its calls would be refused anyway.

**Rejected.** Refusing all reruns at once on closing. A healthy body could then still run after its caller had been told of a failure.
