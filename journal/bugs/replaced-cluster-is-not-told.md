# A cluster that was taken over went on confirming payments

Kind: loss. State: partly fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** The old cluster had lost its mount of the archive. It and its successor each paid out the same money. A second tester found two more ways: the old cluster had never taken its own parent's archive over, or it had not been restarted since a move.

**Cause.** Only a writer's look at its own URL could show a take-over.

**Fix.** For 30 days after its restore, each node of a cluster that was declared the real one greets the old nodes' addresses every 3 s. An old node stops on the word of any node in good standing of a later incarnation. It stays stopped until that has been silent for 10 s and the archive shows no take-over. A take-over also stops every earlier cluster that only reads the archive, and a node whose archive has moved looks into the new place.

**Test.** `DismissalsTest`, `ArchiveAccessTest.aTakeOverAlsoStopsAParentThatOnlyReads` and `ArchiveOwnerIT.aParentWithoutItsArchiveIsToldByItsSuccessorWhichTakesItsLastRevocation`.

**Cost.** An older rehearsal stops at a take-over too.

**A failed try.** Commit b373e40c gave each node a lease of ten minutes from its last look at the archive. `ArchiveAccessTest.aParentThatIsCutOffFromEverythingStops` then passed, and `aLongOutageWithoutATakeOverStopsNobody` failed.

In both tests the old nodes see exactly the same, which is silence. So any rule that stops them in one stops them in the other. This is a trade against the promise that [no fault of the archive delays a commit](../../docs/archive.md#when-it-fails), and both cannot be kept. The promise was kept, for two reasons. A bucket's outage is far likelier than a take-over beside a running majority. And a lease only shortens the loss: what the old cluster confirms between the restored point and the lease's end is lost all the same.

**Not built.** A take-over could refuse until most old voters have answered, or the operator vouches that they are stopped. After a real disaster none answers, so the operator would have to vouch every time, also in this case.

**What is left.** An old majority that reaches neither its archive nor a new node cannot tell that from an outage. After `--new-authority` it does not trust the new nodes. And it confirms writes for the seconds until it hears.
