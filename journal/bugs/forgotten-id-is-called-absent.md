# A payment whose request ID 0.1.0 had forgotten was said not to have run

Kind: wrong answer. State: fixed.

**Found by** a model testing 0.2.0, as a lead from reading the code.

**How it showed.** On an upgraded store, the look-up of an undated ID that 0.1.0 had swept said "has not run", and a cancel said "cancelled". A bank would then pay under a new ID. I
reproduced it in-process, not on real nodes.

**Cause.** Only a write that stated its first attempt was compared with the [floor](../request-floor.md) of 0.1.0.

**Fix.** Where there is such a floor, the look-up of an undated ID that is not found is `TOO_OLD`, and names the date since which it has not run. So is a cancel, unless it states a
later first attempt. The HTTPS header, the Java client and the command can now state one for a cancel.

**Test.** `ResendsTest.whatTheFirstReleaseMayHaveForgottenIsNeitherCalledAbsentNorCancelled`, seen to fail without the fix. The header has `HttpRoutesTest.aCancelCarriesItsFirstAttempt`,
the Java client `WritesTest.aCancelStatesAFirstAttemptOnlyIfItIsGivenOne`, and the option a line in `CommandsIT`. Each of those three was seen to fail when its layer drops the time.

**Cost.** On such a cluster that holds for good, also for IDs that are new. UUIDs of version 7, which the Java client makes, are not affected. IDs with a day [are](value-date-hides-a-forgotten-id.md).

**The resend itself** still ran again under 0.2.0, if it stated no time. `ResendsTest.whatTheFirstReleaseForgotIsRefusedWithoutAStatedTimeToo` and `aNewUndatedIdRunsWhereTheFirstReleaseHasForgottenOthers`
gave the same store the same request and needed opposite answers, so no fix was thought to exist. That assumed that nobody is asked. Both are now refused until an administrator
[declares the upgrade finished](../finishing-an-upgrade.md), and the second test has that step.

**Payments are mended.** Settled transfers, captures and nettings left their IDs in the record, and [are now refused](forgotten-payment-pays-again.md). The other requests wrote no
such row: declines, holds, releases, openings, grants, plain writes and other applications' calls. Of those, a declined payment can move money if it is resent after the declaration.
