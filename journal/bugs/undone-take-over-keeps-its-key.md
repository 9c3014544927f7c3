# After a take-over is undone, its revocations can need a key that the parent lacks

Kind: other promise. State: open.

**Found by** an independent tester (a model), on real nodes.

**How it shows.** The mistaken cluster rotated its keys, and then revoked somebody. After the undo the parent commits, but `archive sync`, `archive move` and each restore fail, and name a key that only the mistaken cluster's folder has.

**Cause.** All incarnations share the folder of revocations, and the undo leaves it.

**Why it is open.** No fix was tried in code. Passing over a revocation that cannot be read could let a revoked bank back in. Copying the mistaken cluster's `archive.key` to the parent's folder and nodes ended the fault on real nodes, and the manual now says so.

**Test.** `ArchiveKeyTest.whatAnUndoneTakeOverRevokedUnderANewKeyStopsNoRestore`, which is expected to fail.
