# A cluster that was taken over went on confirming payments

Kind: loss. State: partly fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** The old cluster had lost its mount of the archive. It and its successor each paid out the same money. A second tester found two more ways: the old cluster had never taken its own parent's archive over, or it had not been restarted since a move.

**Cause.** Only a writer's look at its own URL could show a take-over.

**Fix.** For 30 days after its restore, each node of a cluster that was declared the real one greets the old nodes' addresses every 3 s. An old node stops on the word of any node in good standing of a later incarnation. It stays stopped until that has been silent for 10 s and the archive shows no take-over. A take-over also stops every earlier cluster that only reads the archive, and a node whose archive has moved looks into the new place.

**Test.** `DismissalsTest`, `ArchiveAccessTest.aTakeOverAlsoStopsAParentThatOnlyReads` and `ArchiveOwnerIT.aParentWithoutItsArchiveIsToldByItsSuccessorWhichTakesItsLastRevocation`.

**Cost.** An older rehearsal stops at a take-over too.

**Ruled out.** A cluster that stopped whenever it lost its archive would be safe, but then every outage of a bucket would stop payments.

**What is left.** An old majority that reaches neither its archive nor a new node cannot tell that from an outage. After `--new-authority` it does not trust the new nodes. And it confirms writes for the seconds until it hears.
