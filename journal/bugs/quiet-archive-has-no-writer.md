# Nobody looked after a quiet archive once its writer had restarted

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at 13a4228.

**How it showed.** With no writes, the followers were restarted in turn, and a chunk was deleted. It was not back after 75 s, `status` was content, and a restore failed.

**Cause.** Only the writer checks, rereads and copies, and a node became the writer only by writing a chunk.

**Fix.** When no chunk has come for 10 s beyond `delay`, the first node in turn takes that part. That also covers a writer that has died.

**Test.** `ArchiveTest.aQuietArchiveIsMendedThoughItsWriterHasRestarted`, which fails without it.

**Cost.** If the old writer still runs and is not first in turn, both reread the archive until the next chunk.
