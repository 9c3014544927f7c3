# A folder that gave an error counted as empty

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on 0.3.0. The other places were found by reading.

**How it showed.** While every call on a parent's folder failed, `archive move` copied nothing of it and exited with 0. By reasoning, the same errors on the newest folders of the log would end a restore early.

**Cause.** `Files.isDirectory` and `Files.exists` answer false on any error.

**Fix.** `FolderStore` reads the attributes, and fails the listing on an error. A path that is not found is absent only if the mount is still there and no link on the way dangles.
An entry that is named like an object is still listed, or one bad inode would hide all its neighbours. Reading it then fails.

The same mistake let an error hide the folder's revocations, its note of a fork, its keyrings and former authorities, and an export's signature. Those now ask `Files.notExists`, so the read that follows reports the error.

Reading the listing showed a second fault: it put the folder `a` before `a-b`, although `a-b/` sorts first, so a later page could skip `a-b`.

**Test.** `FolderStoreTest`.

**Cost.** A folder that stays unreadable stops a move and a restore, until it is mended or renamed out of the archive.
