# History that had filled the disk was never reclaimed

Kind: hang. State: fixed.

**Found by** a model testing storage at a67a63e.

**How it showed.** With 1 MB of live data on disks of 500 MB, nothing committed long after the retention, and the runbook's restart mostly
did not help.

**Cause.** Giving up history takes a flush, and the engine had buffered more than the disk could take.

**Fix.** The engine flushes before its buffers outgrow the free space less 32 MiB, and the log leaves it that room.

**Test.** `FlushTest.noMoreIsBufferedThanTheDiskHasRoomFor` and `FullDiskIT.historyThatHasFilledTheDiskGoesOnceItHasExpired` fail at
9bd4e92.

**Cost.** Writes stop a little before the disk is full, and flushes are smaller near that point.
