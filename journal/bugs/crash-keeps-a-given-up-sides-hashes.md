# A crash during a reset left the hashes of a given-up side beside the new log

Kind: crash or hang. State: fixed.

**Found by** a model, by reading. A unit test shows it, and it was not shown on real nodes. No release kept these hashes.

**How it showed.** A log was reset to a checkpoint from after a recovery, and the power failed. The new log was there, and so were the [hashes](trimmed-log-hides-a-fork.md) of the old one. A true head that differed from those would have stopped the cluster.

**Cause.** They were deleted after the reset, so that the trimmer could add no more.

**Fix.** They are deleted first, and the trimmer's lock is held until the reset is done.

**Test.** `TrimmedHashesTest.aCrashDuringThatResetLeavesNoneBesideTheNewLog` cuts the power after each change of the disk. It failed without the fix.

**Cost.** None.
