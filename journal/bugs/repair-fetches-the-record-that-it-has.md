# A repair from the archive passed over the node's own sound record

Kind: hang. State: fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** A lone node lost a table's file, and an old chunk of its archive had a flipped bit. It said `CANNOT BE REPAIRED` for good, although its own files had those rows.

**Cause.** The repair made every file of the record again from the archive's log.

**Fix.** It first links the node's sound files into the download, as a fetch from a peer does. The chunk now has a [twin](../twins.md) as well.

**Test.** `DamagedRecordIT` deletes both copies of the chunk and the node's tables.

**Cost.** None. Such a repair fetches less.
