# A lone node archived to its own disk, and `sync` vouched for that

Kind: loss. State: partly fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** The share was not mounted at the founding. `sync` and `status` said nothing, and the share had nothing to restore.

**Cause.** A place is proved by other voters, and there were none.

**Fix.** `OwnDisk` compares the folder's device with those of the data and of the root, where a bare mount point lies. If one is the same, the proof fails: `status` shows the archive as failing, `sync` fails, and no row retires.

A cluster on loopback only gets a warning from both commands. The manual's trials keep their archive beside the data on purpose, and nothing tells such a folder from a bare mount point. A second disk of the same machine is not noticed either.

**Test.** `OwnDiskTest`, and `LostArchiveIT` for the warning.

**Cost.** A lone node that is meant to archive to its own disk can no longer sync or retire, unless it is on loopback.
