# The name of a hold that ended under 0.1.0 is free at once

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients, as a lead.

**How it showed.** On a real node, a hold was released under 0.1.0. Just after the upgrade a new one took its name, and a capture was paid from it. That is
[the old bug](late-capture-pays-from-a-newer-hold.md), for the holds of that release's last day.

**Cause.** Release 0.1.0 deleted a hold that ended, and remembered nothing of it.

**Fix.** A hold that was released or expired left no row, so the state is the same as if its name had never been used. Every name therefore counts as taken until the request retention has passed,
or an administrator [declares the upgrade finished](../finishing-an-upgrade.md). Without the declaration that would stop holds for a day, which is why it was first rejected.

**Rejected.** A captured hold's name is in its payment. But remembered keys count in digests, and the nodes of an upgrade stand at different points, so they cannot each add them, as they do
[request IDs](forgotten-payment-pays-again.md). A search of the payments for each new hold is unbounded.

**Test.** `HoldsTest.aLateCaptureCannotBePaidFromANewHoldNamedAsOneOfTheFirstRelease`, which failed until then. It runs on a model of the store, so `UnfinishedUpgradeTest` covers the real one, and `FrozenFormatsIT` a node on a folder of 0.1.0.
