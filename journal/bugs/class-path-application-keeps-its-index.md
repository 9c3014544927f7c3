# A node kept the index of an application on its class path, though the jar had changed

Kind: wrong answer. State: fixed.

**Found by** a model reading the code, which suspected that any changed extractor goes unnoticed. That guess was mostly wrong.

| Where the extractor is | What happens when it changes |
| --- | --- |
| A jar in `applications`, or a library listed there | That is a new version. Each of its indexes is checked against every row, and rebuilt if it differs (`UpgradesTest.anIndexIsRebuiltOnlyIfItDiffersAndItsOldEntriesGo`) |
| An embedded store | The same at opening, after a change to any jar (`EmbeddedStoreTest.anIndexThatIsAddedOrChangedIsBuiltAtOpening`) |
| The ledger | Nothing would happen, but only a release can change it |
| A user's jar in Tidemark's `lib` | **Nothing happened.** The node took it as built in, like the ledger |

**Cause.** A built-in application has no versions, and only a new version starts a check. The manual never put a jar into `lib`, but that worked.

**Fix.** A node keeps a fingerprint of each such jar. If the jar has changed and the application has an index, the node refuses to start, and says to list the jar under `applications`.
A test pins the ledger's one index and its keys, so that a release cannot change or add one by accident.

**Test.** `JarLibraryTest.aChangedJarOnTheClassPathStopsTheStartIfItHasAnIndex` and `JarLibraryTest.aJarOnTheClassPathMayChangeUntilItGainsAnIndex`, both seen to fail without the fix.
`HoldsTest.theLedgersIndexesAreThoseThatEarlierReleasesFilled`.

**Rejected.**

- Refusing every such application. `LocalCluster` gives its nodes the test's class path, so users' own tests have one.
- Rebuilding a built-in index when the program changes. Index entries are replicated, so in a rolling upgrade two extractors would write one index. Preventing that takes versions, which is what `applications` gives.

**What remains.** The fingerprint is each node's own, so it misses a change before that node's first start on this release, or on an empty disk. It covers the application's jar, and no library beside it.
An embedded program that picks another extractor from the same jars, under the same name, is not noticed either. Noticing would take a read of every row at each opening. The manual warns of both ways.
