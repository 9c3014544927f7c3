# A pause of the process failed a call that had lost a race

Kind: promise. State: fixed.

**Found by** a model testing the core at 0b9e599.

**How it showed.** Four threads updated one key of an embedded store, whose process was stopped for 7 s. Some updates threw `UNAVAILABLE`, as if their rerun had not returned. Nothing was written.

**Cause.** [An earlier fix](embedded-store-counts-a-pause.md) put the run's own limit on `RunningClock`. The sequencer still gave up on a rerun by the machine's clock. So did that of a node which still leads after a pause, by reading.

**Fix.** A rerun is overdue by the clock that times procedures, on nodes too. Giving only the embedded store's sequencer that clock would have left them out.

**Test.** `StuckRerunsTest`, seen to fail without the fix. The original case now passes.

**Cost.** None. `inMemory` still counts a pause.
