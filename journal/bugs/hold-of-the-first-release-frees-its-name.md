# The name of a hold that ended under 0.1.0 is free at once

Kind: wrong answer. State: open.

**Found by** a model testing the clients, as a lead.

**How it showed.** On a real node, a hold was released under 0.1.0. Just after the upgrade a new one took its name, and a capture was paid from it. That is
[the old bug](late-capture-pays-from-a-newer-hold.md), for the holds of that release's last day.

**Cause.** Release 0.1.0 deleted a hold that ended, and remembered nothing of it.

**No fix exists for a hold that was released or expired.** It left no row, so the state is the same as if its name had never been used, and a new name must be accepted. The history
and the log keep only minutes. To refuse every hold for a day after the upgrade would stop the banks.

**Rejected.** A captured hold's name is in its payment. But remembered keys count in digests, and the nodes of an upgrade stand at different points, so they cannot each add them, as they do
[request IDs](forgotten-payment-pays-again.md). A search of the payments for each new hold is unbounded.

**Test.** `HoldsTest.norOfTheNameOfOneThatEndedUnderTheFirstRelease`, a known issue. The changelog says to stop reusing names a day before the upgrade.
