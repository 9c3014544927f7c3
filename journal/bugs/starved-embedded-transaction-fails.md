# A sound embedded transaction failed on a busy machine

Kind: promise. State: fixed.

**Found by** one failure of `UnfinishedUpgradeTest` on an overloaded machine.

**How it showed.** With a seventieth of one core, that test failed with "the transaction ran past its limit of 5000 ms". The first failure's output is lost, so it may have had another cause.

**Cause.** Only [queries](starved-query-is-blamed.md) were spared their wait for a processor. A process's first transaction has many classes to load.

**Fix.** The embedded store's transactions are spared it too. A node's calls are still charged, since they hold keys and threads that other banks need.

**Test.** `RunningClockTest.anEmbeddedTransactionThatWaitsForAProcessorIsNotBlamed`.

**Cost.** Each thread that writes reads `/proc` once in 50 ms.
