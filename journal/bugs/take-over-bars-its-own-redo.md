# A restore with a take-over could not be redone on another node

Kind: other promise. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** The second restore refused, because the cluster's own incarnation had used the archive.

**Cause.** The first restore's record counted, although that cluster had never run.

**Fix.** Until an incarnation has named its history in the archive, its own take-over does not stand in its way. The last one counts, and a node of an earlier one stops.

**Test.** `ArchiveAccessTest.aTakeOverCanBeRedoneUntilItsClusterRunsAndTheFirstRestoreThenStops`.
