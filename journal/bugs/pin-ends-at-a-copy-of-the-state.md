# The install of a checkpoint ended a pin

Kind: promise. State: fixed.

**Found by** a model testing a67a63e.

**How it showed.** The version was `TOO_OLD`, while `status` listed the pin.

**Cause.** The new state's history did not reach back that far.

**Fix.** 0.2.0 had mended it. The replaced state is kept for its pins. A feed from the pinned version needs another node or the
archive, as this one never had that log.

**Test.** `RetentionTest.aPinOutlastsTheInstallOfACheckpointThatLacksItsVersion`. It was seen to fail when the replaced state is not kept.

**Cost.** None.
