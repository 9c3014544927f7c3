# One flipped bit on one node spread to every node through checkpoints

Kind: loss. State: fixed.

**Found by** a model testing storage at a67a63e.

**How it showed.** A bit was flipped in the header of a follower's file of large values. The other two nodes got empty disks in turn,
installed its checkpoint, and then no node could read 20 Committed rows.

**Cause.** The check of such a file skipped its header and footer. Version 0.2.0 gave each new file a checksum as it is written, which left
three ways open. A file of 0.1.0 has no checksum, and got one when it was offered, damage included. So did a staged file that was ingested
again after a crash. And a node whose file failed at a peer was never told, so it stayed damaged and on offer.

**Fix.** A file without a checksum is checked whole, with header, footer and filters, before it is given one. The receiver names a file that
failed, and the source checks it and repairs itself.

**Test.** `UnsummedFilesTest` and `FlushTest.aStagedFileThatIsDamagedAfterACrashGetsNoNewChecksum` fail at 9bd4e92.
`TransfersTest.aFileThatRottedAtItsSourceIsNeverInstalled` now also waits until the source knows; that part was not run without the fix.

**Cost.** Files of 0.1.0 are read twice each time that they are offered. Peers have one more kind of request.
