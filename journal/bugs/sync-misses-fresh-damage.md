# `archive sync` says that the archive holds everything, though a damaged object stops a restore

Kind: wrong answer. State: fixed.

**Found by** a model testing the operator's tools at 13a4228.

**How it showed.** One bit was flipped in a chunk after the newest copy, or in a piece of the only copy. `sync` exited with 0, the nodes were killed, and `restore` failed.
The piece was still unnoticed after 90 s.

**Cause.** [The check behind `sync`](sync-vouched-for-a-broken-archive.md) goes by the objects' names, and by what the writer's slow rereading has found. That left out pieces, and
[stopped with the writer](quiet-archive-has-no-writer.md).

**First fix.** The writer rereads the newest copy's pieces too, at up to 1 MB/s. That left all damage that it had yet to reach. A full reading seemed impossible, as it can take hours, and each request lasted 2 s.

**Fix.** The 2 s now bound only the wait for the log. The request then stays open while `RestoreCheck` reads the newest copy, the log since, the last chunk and the revocations, on a thread of its own.
One reading answers all who asked before it began, and nobody who asked later. If it finds damage, the node that was asked writes the chunk again from its log, or makes a new copy, and the request fails with `UNAVAILABLE`. The client asks again.

**Rejected.** A reading that goes on between requests of 2 s. The node cannot tell a repeat from a new sync without a new field, and the Java client takes each repeat to another node, so all of them would read.

**What it cannot see.** Damage to an object after it was read. And if the last chunk is damaged and no log has it, `sync` fails until the next write, as a restore to the end would.

**Test.** `LogArchiveIT.whatASyncVouchesForIsRestoredThoughEveryChunkAndPieceHadJustRotted` failed without the fix: `sync` passed, and the restore did not. `RestoreCheckTest` damages objects at random.
`ArchiveTest.theCheckBehindASyncFindsAChunkThatHasJustRotted` was the known issue. It now calls the reading, where it expected the archiver's own step to do it, which would hold up the log for hours.
`ArchiveTest.aRottenPieceOfTheOnlyCopyIsFoundAndReplacedOnce` covers the first fix.

**Cost.** Each sync downloads the state and the log since its copy, so a large state needs a longer `--wait` than 60 s. A reading that nobody awaits any more still runs to its end, and the next waits for it. Large states were not timed.
The writer reads up to 1 MB/s more from the archive, and lists its copies up to once a second.
