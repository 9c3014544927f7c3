# A take-over into a new archive never opened the parent's

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** After `init --from --archive NEW`, the restore of a backup with `--take-over` said that the old cluster stops. That went on confirming writes, and a bank that it had revoked paid on the new cluster. The same happened where the folder named a bucket's prefix that had been emptied after a move.

**Cause.** The restore and `archive take-over` took the new cluster's URL for the parent's. An empty prefix lists without an error, so it passed for an archive with no revocations.

**Fix.** `Heir` finds the parent's archive from the URL that `init --from` handed on, follows its moves, and requires that it has this cluster. The revocations, forks and terms of every archive in reach count, and the take-over is recorded in each. If the parent's cannot be read, the take-over of a backup needs `--old-archive-lost`. No command says any more that the old cluster stops, only when it will.

**Test.** `ArchiveAccessTest.aTakeOverIntoANewPlaceFollowsTheParentsMoveAndStopsTheParent`.

**Cost.** A restore with `--take-over` from a copy of the archive now stops production too, if it reaches production's archive.
