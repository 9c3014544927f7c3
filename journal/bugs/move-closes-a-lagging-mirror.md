# `archive move --from` marked a mirror as moved

Kind: promise. State: fixed.

**Found by** an independent tester (a model), by reading.

**How it showed.** After `--from OLD`, a second move `--from MIRROR` wrote into the mirror that the archive had left it. A restore to the mirror's end was then refused.

**Cause.** A place counted as a mirror only if it had the record of every move into the present archive, and the first command had just added one.

**Fix.** One such record is enough. No move copies them, so a place that the cluster has left has none.

**Test.** `ArchiveMoveTest.aMirrorIsOnlyReadThoughItLacksALaterFetch`.

**Cost.** None.
