# If every node's state is damaged and the logs are trimmed, only a backup or the archive helps

Kind: loss. State: open.

**Found by** the model that mended [shared damage](shared-damage-empties-every-node.md).

**How it showed.** Two nodes each lack a different file. Every row is sound on one of them, but neither state can be opened or copied. Both
wait, and delete nothing.

**Why it is open.** Replicas flush and compact at different points, so no file of one fits another. A repair would have to open states that
RocksDB refuses, at different versions, and merge their rows, history and request IDs. A mistake there would serve a state that never
existed. No code was tried. The check of cold files makes the case rare, as damage is mended within about a day.

**Test.** `DamagedStateIT.statesThatAreAllDamagedInDifferentFilesArePutTogether`, marked as a known issue.
