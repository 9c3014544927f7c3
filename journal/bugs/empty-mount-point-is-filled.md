# An archive whose file system was not mounted was filled anew, on the local disk

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools, as a lead.

**Cause.** A missing folder counted as an outage, but an empty one as an archive that had been emptied. The node would write its log and
state under the mount point, trim its log, and tell `archive sync` that all was safe. Losing the machines would then lose the archive too.

**Fix.** A place without an [identity](../archive-identity.md) is down. The node keeps its log, and `status` says to mount the file system.

**Test.** `LostArchiveIT.anEmptyMountPointIsNotFilled`. Without the fix its class fails, waiting for `status` to name the problem.

**Cost.** An archive that is really lost needs `archive move --lost`.
