# `recover` could not go on with a node that had been removed

Kind: crash or hang. State: fixed.

**Found by** a model testing the core on real nodes at 9e07ab0.

**How it showed.** The only disk that was left was a removed node's. The waiting node advised `recover`, which refused without that name, and timed out with it.

**Cause.** The command asked each named node itself, and `member remove` had taken this one out of `cluster.json`.

**Fix.** It asks those that the file lists, and passes all names on. The nodes already refuse a name that does not answer them, before anything changes.

**Test.** `CommandsIT.recoverLeavesANodeThatTheFolderNoLongerListsToItsPeers`, seen to time out when the command asks every name itself.

**Cost.** None.
