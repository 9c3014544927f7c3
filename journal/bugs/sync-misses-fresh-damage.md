# `archive sync` says that the archive holds everything, though a damaged object stops a restore

Kind: wrong answer. State: partly fixed.

**Found by** a model testing the operator's tools at 13a4228.

**How it showed.** One bit was flipped in a chunk after the newest copy, or in a piece of the only copy. `sync` exited with 0, the nodes were killed, and `restore` failed.
The piece was still unnoticed after 90 s.

**Cause.** [The check behind `sync`](sync-vouched-for-a-broken-archive.md) goes by the objects' names, and by what the writer's slow rereading has found. That left out pieces, and
[stopped with the writer](quiet-archive-has-no-writer.md).

**Fix.** The writer rereads the newest copy's pieces too, at up to 1 MB/s. A damaged one shows in `status`, and a new copy replaces it.

**What is left.** Damage that the rereading has yet to reach. To rule it out, `sync` would have to read the whole state and the log since, which can take hours, where each of its requests lasts 2 s
and the node keeps nothing between them. That was not built.

**Test.** `ArchiveTest.aRottenPieceOfTheOnlyCopyIsFoundAndReplacedOnce` fails without the fix. `ArchiveTest.theCheckBehindASyncFindsAChunkThatHasJustRotted` is a known issue.

**Cost.** The writer reads up to 1 MB/s more from the archive, and lists its copies up to once a second.
