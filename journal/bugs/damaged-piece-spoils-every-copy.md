# One flipped bit in the archive spoilt every later copy of the state, and the retention then deleted the way round it

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at 9bd4e92.

**How it showed.** A bit was flipped in the piece that held some cold rows. Once the retention had replaced every copy of that time, no restore worked: "no whole copy
of the state". `status` said restorable, and the node had the sound file all along.

**Cause.** Pieces are named by their content, and a name in the listing was taken for the piece. A cold file's piece is shared by every copy while the file lives, and was read
once, when it was first written. Pruning trusted the copy that it kept.

**Fix.** Each copy reads the pieces that it shares, and sends a damaged or missing one again, which also mends the earlier copies. Pruning reads the copy that it is to keep, and
if that is not whole keeps an older one, or everything. A piece that fails its read-back is no longer deleted, as the next attempt reads it anyway and the fault may have been the read's.

**Tests.** `ArchiveRetentionTest.aDamagedPieceThatTheNextCopySharesIsSentAgain` and `theLogIsKeptWhileTheCopyThatWouldReplaceItIsDamaged`. Each fails without its half of the fix.

**Cost.** The writer reads the whole state from the archive for each copy, about daily, and twice with a retention. At the design size that is 400 or 800 GB. It was not timed.

**A wrong turn.** The second test first damaged the first copy, and passed without the fix: the one chunk that pruning keeps beside that copy was the whole log.
