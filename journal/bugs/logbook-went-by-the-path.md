# An old data folder at another path passed the logbook

Kind: loss. State: fixed.

**Found by** a model that tried to break [the logbook](../logbook.md), on real nodes at 1a7c790.

**How it showed.** A folder of 0.1.0 was copied aside before the upgrade. After a commit and a reboot, `data` was pointed at the copy. The node led, and said of the Committed ID that it had not been issued.

**Cause.** The logbook was named after the data folder's path, so that a copy of a cluster could run beside the original. An old volume that is mounted at a new place so got a blank one.

**Fix.** It is named after the cluster and the node alone. `restore` also refuses a node that it shows to have run.

**Test.** `SetUpIT.aNodeThatHasRunOnThisMachineIsKnownWhereverItsDataNowLies`, which failed before the fix.

**Cost.** A copy of a node on the same machine needs its own `TIDEMARK_LOGBOOKS`.
