# On an interrupted thread the embedded store's `rollback()` failed, and `close()` then committed what a later one was to undo

Kind: promise. State: fixed.

**Found by** a model testing the clients at b58e6aa. The fix of [the manifest's flipped bit](embedded-manifest-bit-loses-commits.md) had
caused it.

**Cause.** The record of the last commit was synced through a channel, which an interrupt closes. And a rollback that failed to write its
own mark counted as a commit in doubt, though none of the program's writes was in it.

**Fix.** The record is written through a stream, and only `commit()` leaves a doubt.

**Test.** `StoreFolderTest.anInterruptedThreadCanRollBackCommitAndClose` and `aRollbackThatCouldNotWriteKeepsNoLaterOneFromUndoing`. Each
fails without its half.

**Cost.** None.
