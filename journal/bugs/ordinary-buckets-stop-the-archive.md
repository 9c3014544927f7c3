# Folder markers stopped a restore, and a second deletion stopped the retention

Kind: promise. State: fixed.

**Found by** independent testers (models), on real nodes of 0.4.0 with mock buckets.

**How it showed.** Consoles and copying tools give a bucket an empty object for each folder, whose name ends in a slash. With those, `restore` and `archive sync` called `revoked/` damaged, and a move to a folder failed. And on a bucket that answers 404 to the deletion of an absent object, as Google's does, nearly all expired log stayed.

**Cause.** `S3Store.list` returned the markers as objects. `TwinStore.delete` deletes a twin twice on purpose, and `S3Store.delete` took the second answer for a failure. `FolderStore` had neither fault, and the tests' bucket showed neither.

**Fix.** `S3Store` leaves markers out before it counts a page, since callers take a short page for the last. It counts an absent object as deleted. A missing bucket is still an outage.

**Tests.** `S3StoreTest.theMarkerOfAFolderIsNoObject` and `anObjectThatIsAbsentCountsAsDeletedThoughTheBucketAnswers404`, which failed before.
