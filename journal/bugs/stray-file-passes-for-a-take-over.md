# An empty file in the archive stopped the cluster

Kind: security. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A file that was named like a take-over's record, and made with no key, stopped all three nodes.

**Cause.** Nodes went by the names of records alone, so that damage could not change who may write.

**Fix.** Each record has a second object beside it, whose name is a keyed hash of its own. A record counts if that is listed or if it opens with the key, so damage still changes nothing. Nodes add those objects to the records of 0.3.0. They pass over any other file. `sync` and a restore to the end or to a time refuse and name it, since it may be a damaged record of 0.3.0.

**Test.** `ArchiveAccessTest.aFileThatWasMadeWithoutTheKeyStopsNoNodeAndARestoreNamesIt`, and the test after it.

**Ruled out.** If a record had to open, one flipped bit would undo a take-over.
