# A node that restarted wrote with a key that its peers lacked

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** A rotated keyring was on one of two nodes. After a restart that node wrote with the new key, and the other could no longer follow the archive.

**Cause.** A node began with the newest key in its file.

**Fix.** It begins with the key of the archive's newest head, and goes on as in any rotation. A note on its disk would not have helped a replacement machine, and beginning with the first key would have used one that may have leaked.
For 30 s after a start, a silent peer counts as lacking the key, since the links may still be opening.

**Test.** `ArchiveKeyTest.aNodeThatStartsGoesOnWithTheKeyThatTheClusterUses`.

**Cost.** A node that starts while a peer is down may use the previous key for 30 s more.
