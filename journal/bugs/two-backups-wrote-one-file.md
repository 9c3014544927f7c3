# A finished backup was destroyed by an earlier run that still lived

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at 9bd4e92.

**How it showed.** `backup F` was suspended, as by Ctrl-Z. A second run advised `--resume`, which finished, verified and named the file. The first
run then went on, and appended to the same inode. `restore` refused the file.

**Cause.** Nothing kept two commands off `F.partial`.

**Fix.** A run holds a lock on `F.partial.lock`, which goes when the partial file does. The lock cannot be on the partial file itself:
the command opens and closes that several times, and each close would release a POSIX lock. `export` already had such a lock, and `restore` has the data folder's.

**Test.** `StateTransferIT.aBackupIsNotResumedWhileItsFirstRunLives`. Before the fix the second command went ahead.

**Cost.** One more file beside an interrupted backup.
