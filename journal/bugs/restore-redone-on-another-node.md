# A restore that is redone on another node leaves the cluster waiting

Kind: crash or hang. State: fixed.

**Found by** a model testing the operator's tools at e81c006.

**How it showed.** A backup was restored on one node, deleted, and restored on another. The cluster then waited, and `status` called every disk empty or damaged. Nothing is lost, and a new `init` gets out of it.

**Cause.** The first node's founding permit stayed tied to the data that was deleted.

**Fix.** The tie could not simply be loosened, as it kept the node from founding an empty cluster. An [order](../founding.md) has replaced the permit, and names the restored disk.
`found` makes it from the disks that are running. On loopback, each `restore` replaces it in every data folder.

**Tests.** `SetUpIT.aNodeWhoseRestoreWasRedoneOnAnotherHelpsThatOneToFound`, which starts no node, and `FoundIT.aRestoreIsFoundedAsAChildOfItsHistoryAndNeverOnEmptyNodes`.
