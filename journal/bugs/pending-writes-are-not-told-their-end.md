# Under grey failures, 72 Pending IDs were not told their end

Kind: promise. State: not seen again.

**Found by** an outside run of release 0.1.0 on seven machines.

**How it showed.** The run's drain ended first. That cluster had collapsed in a [retry storm](retry-storm.md), so the answers may only have been late.

**Cause.** Never established. The code that carried those answers is gone.

**What I ran.** `drill grey` on five real nodes at 500 writes a second, once: all of its six faults, no violation, and no write left unsettled. Seven nodes were too many for the busy machine.

**Test.** `OutageTest.everyWriteThatWasToldPendingAmidGreyFaultsIsToldItsEnd`, which is new and passed on three seeds. It was not seen to fail.

**Cost.** None.
