# Going back to 0.2.0 spoilt an index for good

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** An application's jar lay in `lib`. The voters were upgraded while a non-voter was away, and one went back to 0.2.0 and led. After the upgrade had ended, a scan gave 947 rows and the index 495.

**Cause.** The application was activated, with a new build of its index, as soon as all voters listed it. A node may go back until all members are upgraded, and 0.2.0 writes only the old build.

**Fix.** That activation waits until the log says that no node can go back. An index that is spoilt already is [found and built anew](new-index-keeps-a-deleted-row.md).

**A failed try.** At first the waiting node also reported the application as starting, and so was never ready. The manual has the operator wait for that before the next node, so the upgrade could not end. Rerunning the tester's case showed it.

**Test.** `ApplicationStatusesTest`, and `UpgradesTest.anApplicationThatWasBuiltInWaitsUntilNoNodeCanGoBackToItsOldIndexes`.

**Cost.** On upgraded nodes, such an application is `UNAVAILABLE` until the non-voters are upgraded or removed too.
