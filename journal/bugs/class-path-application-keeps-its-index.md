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

**The first fix failed.** Each node kept a fingerprint of such a jar, and refused to start if it had changed. That rebuilt nothing, and missed four cases:
a change before the node's first start on this release, an empty disk, a changed library in `lib`, and an embedded program that picks another extractor from the same jars.
Its advice to list the jar was wrong too, since a version that declares a table with undeclared rows is refused. A node's own file cannot vouch for replicated entries. Only the log can.

**Fix.** An application can reach no code of the user's that is not part of its version.

- The build lists the release's jars. Any other jar in `lib` counts as listed: it is copied, has versions, and the log names the active one. `ReleaseLoader` hides the original from applications, so an earlier version runs its own classes.
- Such an application adopts the rows that it wrote while it was built in, and its indexes are built anew. That waits for every voter, since one on 0.2.0 would go on writing the old index.
- An embedded store's version includes each extractor's serialized form, which names a lambda's method and holds what it has captured. One that cannot be serialized is checked at each opening.

**Test.** `JarsInLibTest`, `ChosenExtractorTest` and `UpgradesTest.anApplicationThatWasBuiltInKeepsItsRowsAndGetsANewIndexOnceEveryVoterListsIt`, each seen to fail without its part of the fix.
`HoldsTest.theLedgersIndexesAreThoseThatEarlierReleasesFilled` pins the ledger's one index.

**Rejected.**

- Putting every library in `lib` into every version. A logging plug-in on one node would then stop all upgrades.
- Checking an embedded store's indexes at each opening, which reads every row, or checking a sample, which proves nothing.
- Versions for a test's class path, which `LocalCluster` gives to its nodes. Another loader would cut test classes off from the package-private classes that they use.
  There the fingerprint stays, and now covers the whole class path (`JarLibraryTest.aChangedJarOnTheClassPathStopsTheStartIfItHasAnIndex`).

**What remains.** An extractor that reads a file, a system property or a mutable static field breaks its contract, and only [a periodic check](impure-extractor-spoils-its-index.md) notices when that changes.
