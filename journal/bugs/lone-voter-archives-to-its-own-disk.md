# A lone node archived to its own disk, and `sync` vouched for that

Kind: loss. State: partly fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** The share was not mounted at the founding. `sync` and `status` said nothing, and the share had nothing to restore.

**Cause.** A place is proved by other voters, and there were none.

**Fix.** `OwnDisk` compares the folder's device with those of the data and of the root, where a bare mount point lies. If one is the same, the proof fails: `status` shows the archive as failing, `sync` fails, and no row retires.

A cluster on loopback is refused only if `/etc/fstab` lists a mount point over the folder, and nothing is mounted there. Otherwise it gets a warning from both commands, since the manual's trials keep their archive beside the data on purpose. A second disk of the same machine is not noticed either.

**A failed try.** Commit b373e40c also refused a folder that was there and empty before its first use, as a mount point is. `OwnDiskTest.aBareMountPointIsRefusedOnLoopbackToo` then passed, and the trial in the test beside it failed: a folder that was made for the archive is just the same. No look at the machine can tell them apart, so only a setting could. Demanding one would cure the rest, but would end `archive sync` and retirement in every lone trial that follows the manual of 0.3.0. That was judged worse than a warning on a cluster that no other machine can reach.

**Test.** `OwnDiskTest`, and `LostArchiveIT` for the warning.

**Cost.** A lone node that is meant to archive to its own disk can no longer sync or retire, unless it is on loopback.
