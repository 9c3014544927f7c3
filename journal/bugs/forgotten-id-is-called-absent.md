# A payment whose request ID 0.1.0 had forgotten was said not to have run

Kind: wrong answer. State: partly fixed.

**Found by** a model testing 0.2.0, as a lead from reading the code.

**How it showed.** On an upgraded store, the look-up of an undated ID that 0.1.0 had swept said "has not run", and a cancel said "cancelled". A bank would then pay under a new ID. I
reproduced it in-process, not on real nodes.

**Cause.** Only a write that stated its first attempt was compared with the [floor](../request-floor.md) of 0.1.0.

**Fix.** Where there is such a floor, the look-up of an undated ID that is not found is `TOO_OLD`, and names the date since which it has not run. So is a cancel, unless it states a
later first attempt. The HTTPS header, the Java client and the command can now state one for a cancel.

**Test.** `ResendsTest.whatTheFirstReleaseMayHaveForgottenIsNeitherCalledAbsentNorCancelled`, seen to fail without the fix.

**Cost.** On such a cluster that holds for good, also for undated IDs that are new. Dated IDs, which the Java client makes, are not affected.

**What is left.** The resend of such a write, with no stated time, runs again, as it did under 0.1.0. The store has no trace of it, so it cannot be told from a new request. The only
cure is to refuse every undated ID without a time, which would stop all HTTPS programs at the upgrade. `ResendsTest.whatTheFirstReleaseForgotIsRefusedWithoutAStatedTimeToo` shows it,
as a known issue.
