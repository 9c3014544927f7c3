# `recover` lost Committed writes that a named non-voter held

Kind: loss. State: fixed.

**Found by** a model testing the core on real nodes at b58e6aa.

**How it showed.** Two voters of three lost their disks, and the third was behind. `recover` named a non-voter 20 ms away that had every commit, and went on
from the third voter's log.

**Cause.** A pass of the roll call ended once the voters had answered, so the farther answer was never in it.

**Fix.** A recovery awaits, in every pass, all that were named and every non-voter that was answering when it was asked for.

**Test.** `LossyRecoverTest.aNonVoterThatAloneHoldsACommitSavesItThoughItIsSlowToAnswer`, named and not, which failed before the fix.

**Cost.** If such a non-voter dies in the middle, `recover` must be run again.
