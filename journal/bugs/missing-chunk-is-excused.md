# A missing chunk was never written again once a copy of the state followed it

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at f571b86.

**How it showed.** A chunk was deleted while a node's log still had it. `status` showed nothing, and a restore to an ID in it failed.

**Cause.** The writer put any gap before any copy down to the retention, even with none set.

**Fix.** Only log before the newest copy that is older than the retention is excused. `Retention` answers that for the writer, for retirement and for readers.

**A wrong turn.** The tester's script still failed after that. The rereading followed new chunks, one in each step, and so came round to the old ones late or never. A pass now ends where the archive did when it began.

**Test.** `ArchiveTest.aMissingChunkIsWrittenAgainThoughACopyOfTheStateFollowsIt` and `RereadingTest`.

**Cost.** None.
