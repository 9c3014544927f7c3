# A node with a new disk began an archive of its own in an empty mount point

Kind: loss. State: fixed.

**Found by** a model that tried the fix of [a recovery behind its archive](recovery-serves-behind-its-archive.md) with the archive's folder moved away.

**How it showed.** The two emptied nodes made the folder again and found nothing in it. The cluster served without 30 archived payments, and `status` called the archive sound.
By reading, a new machine whose share is not mounted would do the same at its start, and archive to its own disk.

**Cause.** Any node without a bookmark took the archive for new, and did so again at each look for its end.

**Fix.** A place without an [identity](../archive-identity.md) is down, and a joining node never makes one.
A founder whose share is not mounted was [another bug](founder-archives-to-its-own-disk.md).

**Test.** `ArchiveAccessTest.onlyTheFounderWithThePermitBeginsAnArchiveAndOnlyOnce`.

**Cost.** None known.
