# A cluster that was taken over went on confirming payments

Kind: loss. State: fixed, unless the operator vouches wrongly.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** The old cluster had lost its mount of the archive. It and its successor each paid out the same money. A second tester found two more ways: the old cluster had never taken its own parent's archive over, or it had not been restarted since a move.

**Cause.** Only a writer's look at its own URL could show a take-over.

**First fix.** For 30 days after its restore, each node of a cluster that was declared the real one greets the old nodes' addresses every 3 s. An old node stops on the word of any node in good standing of a later incarnation. A take-over also stops every earlier cluster that only reads the archive, and a node whose archive has moved looks into the new place.

**Test.** `DismissalsTest`, `ArchiveAccessTest.aTakeOverAlsoStopsAParentThatOnlyReads` and `ArchiveOwnerIT.aParentWithoutItsArchiveIsToldByItsSuccessorWhichTakesItsLastRevocation`.

**Cost.** An older rehearsal stops at a take-over too.

**A failed try.** Commit b373e40c gave each node a lease of ten minutes from its last look at the archive. The test of a parent that hears nothing then passed, and `aLongOutageWithoutATakeOverStopsNobody` failed.

In both tests the old nodes see exactly the same, which is silence. So any rule that stops them in one stops them in the other. This is a trade against the promise that [no fault of the archive delays a commit](../../docs/archive.md#when-it-fails), and both cannot be kept. The promise was kept, for two reasons. A bucket's outage is far likelier than a take-over beside a running majority. And a lease only shortens the loss: what the old cluster confirms between the restored point and the lease's end is lost all the same.

**Second fix.** The old nodes cannot know, but the new side knows that it has not heard from them. So `OldNodes` refuses the take-over unless each old node answers that its disk notes the stop, or the operator vouches with `--old-nodes-stopped`.

- A refused connection does not count as a stopped node. A firewall gives the same answer, and a stopped process can be started again.
- It asks for all nodes and not a majority, since the list from `init --from` may be old. A node that knows of more members than are listed does not count. Nor does any, if another restore has taken the archive over since.
- It first asks without telling. Otherwise a refused take-over would stop a part of the old cluster.
- An address on loopback that a new node has needs no answer, since only one of the two can listen there.

Writing this showed another hole. A node that had been told went on once the successor had been silent for 10 s, if its archive showed no take-over. That happens if the record is only in a mirror. Now a stop ends only in a place that has shown the take-over, and no longer does.

**Its tests.** `ArchiveAccessTest.aParentThatIsCutOffFromEverythingIsNotReplaced` and the four tests around it, and `ArchiveOwnerIT.aRehearsalLeavesTheArchiveAloneUntilItTakesOverAndStopsItsParent`.

**Its cost.** After a real disaster no old node answers, so the operator must vouch, and runbooks of 0.3.0 need the option. A false word brings the loss back, and the first fix is then all that helps (`aParentThatIsCutOffFromEverythingStops`, which is expected to fail). Without any word, no take-over would be possible after a disaster. A restored cluster that never takes over is a rehearsal, and stops nobody.
