# `status` counted a follower whose syncs had hung as a margin for failure

Kind: promise. State: fixed.

**Found by** a model testing release 0.1.0 on real nodes.

**How it showed.** After 40 s without a sync it still said "Survives 1 more failure".

**Cause.** The figure counted the members that answered.

**Fix.** 0.2.0 had mended it. On real nodes the original case now gives "Survives 0 more failures", and the note "its disk has stopped taking writes".

**Test.** `StalledDiskTest.aFollowerWhoseSyncsHangIsNamedAndNotCounted`. I did not see it fail, as the faulty code is gone.

**Cost.** None.
