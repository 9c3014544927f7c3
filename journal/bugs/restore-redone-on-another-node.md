# A restore that is redone on another node leaves the cluster waiting

Kind: crash or hang. State: open.

**Found by** a model testing the operator's tools at e81c006.

**How it showed.** A backup was restored on one node, deleted, and restored on another. The cluster then waited, and `status` called every disk empty or damaged. Nothing is lost, and a new `init` gets out of it.

**Cause.** The first node's founding permit stays tied to the data that was deleted.

**Not fixed.** That tie is what keeps the node from founding an empty cluster, so it cannot simply be loosened. The permit would have to count only beside another node's restored data,
which changes the roll call. That was not tried. The manual says to begin again with `init`.

**Test.** `SetUpIT.aNodeWhoseRestoreWasRedoneOnAnotherHelpsThatOneToFound`, expected to fail. It checks the permit, and starts no node.
