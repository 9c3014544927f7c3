# An archive whose file system was not mounted was filled anew, on the local disk

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools, as a lead.

**Cause.** A missing folder counted as an outage, but an empty one as an archive that had been emptied. The node would write its log and
state under the mount point, trim its log, and tell `archive sync` that all was safe. Losing the machines would then lose the archive too.

**Fix.** A node that has used the archive needs the cluster's own folder in it. Without that, it keeps its log and `status` says to mount
the file system, or to make the folder.

**Test.** `LostArchiveIT.anEmptyMountPointIsNotFilled`. Without the fix its class fails, waiting for `status` to name the problem.

**Cost.** An archive folder that is really lost needs one `mkdir`.

**What is left.** A node with an empty disk cannot tell a missing mount from a new archive, and makes the folder. The other nodes go on
filling the real one.
