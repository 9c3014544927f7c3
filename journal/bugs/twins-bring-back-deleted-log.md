# Twins brought back what the retention of 0.3.0 had deleted

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Two nodes were upgraded and went back. After the real upgrade, the nodes reported 20 objects as "damaged or gone", and stored them again.

**Cause.** Release 0.3.0 deletes no twin, and any twin without its object was taken for the sign of a loss.

**Fix.** Before a node restores an absent object, `GivenUp.covers` asks whether the retention had any use for it, going by the `lost` record and the copies from there on. The next retention deletes such twins. Deleting them at once was ruled out, since a wrong judgement would then lose an object.

**Test.** `ArchiveRetentionTest.twinsBringBackWhatIsLostButNotWhatAnEarlierReleasesRetentionDeleted`.

**Cost.** A few listings for each object that has only its twin.
