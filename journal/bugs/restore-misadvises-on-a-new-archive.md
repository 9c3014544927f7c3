# The restore of a backup misadvised on a new archive folder, and took an unmounted one for empty

Kind: security. State: fixed.

**Found by** a model testing the operator's tools at b58e6aa found the first, and the model that mended it the second.

**How it showed.** With a new folder, the restore failed and said to give `init` another, which failed alike. With an empty mount point it
would have gone on without the later revocations.

**Cause.** It reads those revocations from the archive, and only a starting node makes the folder.

**Fix.** It needs the cluster's own folder, [as a node does](empty-mount-point-is-filled.md), and says to mount or make it. The refusal
stays, since nothing tells a new folder from one that is not mounted.

**Test.** The end of `LogArchiveIT`'s test with a folder. It fails without the fix.

**Cost.** One `mkdir` for a new archive folder.
