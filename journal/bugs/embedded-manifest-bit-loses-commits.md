# One flipped bit in an embedded store's list of files dropped commits in silence

Kind: loss. State: fixed.

**Found by** a model testing storage at a67a63e.

**How it showed.** Of 113 flips in the lengths of the manifest's records, 19 opened an earlier state without a word.

**Cause.** RocksDB takes a record that runs past the file's end for a torn write. A node has its log to check against, and the embedded
store had nothing.

**Fix.** Each commit also writes its ID to `tidemark.committed`. Opening compares the two before RocksDB can delete the files that it no
longer knows, and refuses a state that ends earlier.

**Test.** `StoreFolderTest.aFlippedBitInTheListOfFilesLosesNoCommitInSilence` and `aStoreWhoseDatabaseIsGoneDoesNotOpenEmpty` fail at
9bd4e92.

**Cost.** One more sync for each commit, not timed, and a new file.

**A second fix.** The file was at first replaced by a rename that was not synced, so after a power cut it could name an earlier commit. It is now written in place, within one
sector (`StoreFolderTest.theLastCommitIsGuardedAfterAPowerCut`). A node had [the same bug](short-list-deletes-sound-files.md) after all.

**What is left.** A store of
0.1.0 is unguarded until it has been opened once.
