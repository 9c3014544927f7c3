# After the declaration, a request of release 0.1.0 can run again

Kind: wrong answer. State: open for request IDs, and fixed for holds.

**Found by** the model that built [the declaration](../finishing-an-upgrade.md).

**How it shows.** An admin declares that no request of 0.1.0 is outstanding, and a bank sends one all the same. If 0.1.0 forgot its ID, it runs again. And the late capture of an ended hold took a new hold of the same name.

**Cause.** Release 0.1.0 kept no trace of either.

**Fix for holds.** The declaration no longer frees their names. Those stay taken for one request retention, which is as long as any name is promised. A name that is a UUID of version 7 from after the upgrade is free at once.

**A failed try for IDs.** Commit f046239c went on refusing every unknown ID but a UUID of version 7. The resend was refused, but so was every new request of a bank that has IDs of its own, for good, and seven tests of such requests failed.
On a cluster that had long been declared finished, those banks could not have paid from the first upgraded node on. That is worse than the bug, which takes a false declaration.

**Why nothing else can work.** Take two clusters that differ only in that one ran the request under 0.1.0, was declined, and forgot it. Their states give no sign of that, and the request is the same bytes. So any rule that runs the new request on one runs the resend on the other.

**Test.** `HoldsTest.aLateCaptureOfSuchAHoldTakesNoNewOne` and `UnfinishedUpgradeTest.theDeclarationFreesNoNames`. `ResendsTest.whatTheFirstReleaseForgotIsRefusedAfterTheDeclarationToo` is expected to fail.

**Cost.** For a day after an upgrade from 0.1.0, new holds need such names.
