# After `recover`, a cluster that was behind its archive committed payments for 3 s

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at f571b86.

**How it showed.** Two of three disks were lost, and the survivor lacked 30 payments that the archive had. After `recover` it committed 242 more, then stopped and asked
for a restore, which lost those.

**Cause.** A node looked up the archive's end only at its start, and the survivor had kept running.

**Fix.** A node looks again, and does not serve meanwhile, when its log shows a new recovery. As at a start, it waits 3 s at most for an archive that does not answer.

**Test.** `ArchiveEndTest`.

**Cost.** Service after a recovery waits for one look at the archive.
