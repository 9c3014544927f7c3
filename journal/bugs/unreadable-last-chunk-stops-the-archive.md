# A bad sector under the last chunk stopped the archive after a restart, and every restore

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools, as a lead that it had not run.

**How it showed.** A lone node was restarted with `EIO` on that chunk. It committed on, and `archive sync` failed for the 30 s that it was given. The search for the archive's end fails for as long as the chunk cannot be read. A starting node does nothing else with the archive until then, so once all had restarted, none wrote the chunk again or any other.

**Cause.** [On purpose](unreadable-object-is-not-damage.md), an unreadable chunk is not passed over, since it may hold commits that the cluster has lost. That applied even to a node that knew what it held.

**Fix.** If the chunk ends at the node's own bookmark, the node has already compared it with its log, and takes that ID for the end. A disk that was set back has an earlier bookmark, and still waits.

**Restores too.** A model testing the fixes at 0b9e599 showed that such a chunk also stopped the restore of a backup, or to an earlier ID, since each looks for the archive's highest term. That now goes by an earlier chunk, the receipt or a copy of the state, and fails only if there is none. A restore that needs the chunk names the last ID before it.

**Second fix.** That left a chunk which was beyond every starting node's bookmark. The writer now stores [a head after each chunk](../archive-identity.md#a-head-for-each-chunk), and any log that contains the head writes the chunk again.

**Third fix.** That left a writer which died between the chunk and its head. It now announces the chunk's position in the log before it stores the chunk.

**Test.** `MissingEndTest.anUnreadableLastChunkIsWrittenAgainFromALogThatHasItsHead`, `anUnreadableLastChunkIsWrittenAgainThoughItsWriterDiedBeforeTheHead`, `aLastChunkThatHasNoHeadAndCannotBeReadIsPassedOnlyByANodeThatHasReadIt` and `anUnreadableLastChunkStopsOnlyTheRestoresThatNeedIt`.

**Cost.** Two small objects for each chunk.
