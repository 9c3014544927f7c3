# A planned reboot waited for the archive if the absent member had returned

Kind: hang. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** A region was down with the archive. Its node started again while another had its planned reboot, and then nothing committed. With that node still down, the cluster would have gone on.

**Cause.** A roll call asked whether the keepers vouch for its disk only if somebody was absent.

**Fix.** It always asks.

**Test.** `PlannedRebootTest.theAbsentMembersReturnDoesNotMakeItWaitForTheArchive`.

**Cost.** None.
