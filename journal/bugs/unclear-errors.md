# Many errors of release 0.1.0 were wrong or unclear

Kind: promise. State: fixed.

## Who found them

Models testing release 0.1.0. Version 0.2.0 had mended them, each in its own place. The tests were read against the
reports, and were not run on 0.1.0.

| How it showed | Test |
| --- | --- |
| A follower with a full disk answered a retryable 504 | `WritePathTest.aFollowerWhoseFullDiskHasStoppedItRefusesWritesOutright` |
| A procedure that ran out of time was not named | `RefusalsTest.aProcedureThatRunsOutOfTimeIsNamed` |
| A 9 MiB gRPC request invited a retry, and a compressed one got `INTERNAL` | `SessionIT.callsThatCanNeverSucceedAreToldSo` |
| A malformed path with a body got a reset | `RudeClientsIT.aMalformedPathGetsItsErrorThoughTheBodyIsStillOnItsWay` |
| `lease_ms=600001` was clamped | `HttpsIT.badInputIsRefusedClearlyAndHasNoEffect` |
| A byte order mark spoilt `node.toml` | `ConfigFileTest.aByteOrderMarkChangesNothing` |
| In `transact`, a read after `add` threw | `ClientIT.aTransactionReadsWhatItHasAdded` |
| `init` wrote Arabic digits, and kept a host's final dot | `SetUpIT.whatInitWroteIsReadableInAnyLocaleAndNamesHostsAsTlsDoes` |
| A full witness folder stopped the start, unnamed | `WitnessTest.aFolderThatCannotTakeTheFileCostsOnlyTheWitness` |
| A jar without its services file was skipped | `JarLibraryTest.anApplicationWithoutItsServicesFileStopsTheStartBesideOneThatHasIt` |
| A serial number in decimal revoked another certificate | `CommandsIT.aBankKeepsItsOwnKeyAndIsShutOutByItsSerialNumberInDecimal` |
| `backup -` made a file of that name | `StateTransferIT.aBackupBecomesANewClusterThatKeepsItsIdsAndCallsLaterOnesLost` |
| A digest was Base64 in one place and hexadecimal in another | `HttpsIT.aBackupHasTheDigestOfEveryReplica` |
| The limit on keys read counted repeats and ranges | `RefusalsTest.aKeyCountsOnceHoweverItIsRead` |
| A table that was never written could not be declared anew | `UpgradesTest.aLayoutChangesOnlyWhileTheTableIsEmptyAndItsPastStaysReadable` |
| An `Instant` could not be written as JSON | `StatementsTest`, whose queries hold one |

A node now also logs each backup, and `backup` links its file rather than renaming it over another. Neither has a test.
