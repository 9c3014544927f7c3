# A lone node archived to its own disk, and `sync` vouched for that

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** The share was not mounted at the founding. `sync` and `status` said nothing, and the share had nothing to restore.

**Cause.** A place is proved by other voters, and there were none.

**Fix.** `OwnDisk` compares the folder's device with those of the data and of the root, where a bare mount point lies. If one is the same, the proof fails: `status` shows the archive as failing, `sync` fails, and no row retires.

Only the setting `archive.own_disk` makes that a warning. The demo and the lab set it, and so does `--own-disk`. A move to another URL drops it. A second disk of the same machine is a mounted file system, and passes.

**Two tries that fell short.** At first a cluster on loopback got only a warning, unless `/etc/fstab` listed a bare mount point over the folder. That missed every share that is mounted in another way. Commit b373e40c also refused a folder that was there and empty before its first use, as a mount point is. `OwnDiskTest.aBareMountPointIsRefusedOnLoopbackToo` then passed, and the trial in the test beside it failed: a folder that was made for the archive is just the same. No look at the machine can tell them apart, so only a setting could. Demanding one was first judged worse than a warning, until a review showed that this was no argument.

**Test.** `OwnDiskTest.aBareMountPointIsRefusedOnLoopbackToo`, which failed before, and `LostArchiveIT` for the warning.

**Cost.** A lone node that is meant to archive to its own disk must say so before it can sync or retire. That includes a lone trial that follows the manual of 0.3.0.
