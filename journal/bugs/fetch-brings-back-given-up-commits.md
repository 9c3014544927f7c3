# `archive move --from` brought back commits that a recovery under 0.3.0 had given up

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A restore to a `LOST` ID succeeded without `--given-up`. After the next move, no node archived any more.

**Cause.** Release 0.3.0 recorded no recovery. It went on in the same part of a new place, and its move left the given-up objects out. Today's move copies everything, and so put them beside the kept ones.

**Fix.** If the new place's own head shows a recovery within a part, the move leaves out the objects that end with a commit which that history lacks (`KeptHistory`). They stay in the old place.

**Test.** `ArchiveMoveTest.aFetchLeavesOutWhatARecoveryUnderAnEarlierReleaseGaveUp`.

**Cost.** In such a part, each chunk that is copied is read twice.
