# A procedure that caught everything acted on the store's own signal

Kind: wrong answer. State: fixed.

**Found by** a model testing the embedded store at b58e6aa.

**How it showed.** Eight threads updated one row, and asked for its version. Of 16,000 calls, 2,777 threw `VersionNotYetKnown` at the caller. A jar's procedure with `catch (Throwable e)` would have gone on, and committed whatever its handler did.

**Cause.** Losers of a race run again in a row, on a forecast of each other's writes, which have no IDs yet. Asking for one throws an error that is meant to end the run. `EmbeddedStore.update` catches all that a body throws, to hand it to the caller.

**Fix.** The error records itself on its thread, and the store looks there after every run on a forecast, whatever the body did with it.

**Test.** `RetryStormTest.aCallThatCatchesEverythingNeverActsOnTheStoresOwnSignal`, seen to fail.

**Cost.** One look at a thread-local for each such run.

**What else was weighed.** Letting it pass in `update` would have mended the embedded store only.
