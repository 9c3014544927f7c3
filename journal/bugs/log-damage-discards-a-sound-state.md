# One flipped bit in a log record that the engine had flushed made the node throw its sound state away

Kind: loss. State: fixed.

**Found by** a model testing release 0.1.0.

**How it showed.** The node set everything aside, and a lone node refused to start.

**Cause.** The log was cut at the record, and so no longer reached the state. Version 0.2.0 passes over such a record if a later header is
intact. That left the header of the engine's last record, the first of a term, and a lost sector or segment. The log needs its running hash,
its terms and its members to go on, and the engine knows only an ID.

**Fix.** Within a second of each flush, and at a stop, the node saves that position outside the log. A log that ends before the state begins
again there. It may have lost later entries too, so the disk counts as lost: the node catches up before it votes, and a lone one waits for
`recover`.

**Test.** `DamageTest.damageToFlushedRecordsOfTheNewestSegmentLosesNothingAfterThem` and
`aLogThatHasLostTheEnginesLastEntryGoesOnFromThereAndIsNotIntact`.
`DamagedStateIT.aSoundStateOutlivesItsLogAndServesOnceAnOperatorHasAcceptedTheRisk` fails if the position is not used.

**Cost.** The new file `flushed`, and two syncs for each flush, off the path of a commit.

**A crash within that second** at first left the position of the flush before, and a lone node then needed a backup. So each flush now begins by
saving its position in a second file, `flushing`. If the log's files cannot give that position, it comes from the entries in memory.
`DamagedStateIT.aSoundStateOutlivesItsLogThoughItsNodeCrashedJustAfterAFlush` shows the crash. It costs two more syncs for each flush. A flush goes on if the disk refuses
that file, since only a flush can free a full disk.
