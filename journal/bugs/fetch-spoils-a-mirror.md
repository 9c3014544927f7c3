# Fetching from a mirror marked the mirror as moved

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0 with a bucket.

**How it showed.** `archive move --from MIRROR` fetched a lost chunk. When the bucket and the cluster were lost later, the current mirror refused a restore, and named the lost bucket.

**Cause.** A move marked any source of the same history as left.

**Fix.** A source that no node uses, and that is [a mirror of the new place](../moves.md), is only read.

**Test.** `ArchiveMoveTest.aMirrorThatIsFetchedFromIsOnlyRead`, `aPlaceInUseIsClosedThoughTheNewOneIsItsMirror` and `aLostPlaceThatIsFetchedFromIsClosedUntilItMirrorsTheNewOne`.

**Cost.** None.
