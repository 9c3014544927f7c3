# A search could not pass a damaged chunk that had been given up

Kind: a query that fails for good. State: fixed.

**Found by** an independent tester (a model), on real nodes, before 0.6.0 was released.

**How it showed.** Both copies of six chunks with retired payments were overwritten in part. After `archive move --lost`, 10 of 17 searches by reference still got `UNAVAILABLE`, and showed no later match. With the same chunks deleted, [all of them ended](lost-archive-ends-searches.md) with `given_up`.

**Cause.** Holes went by the chunks' names, and a damaged chunk still has its name. Its readers took the damage for an archive that cannot be read just now.

**Fix.** `LogReach.isGivenUp` says that damage in what was given up is a hole, and `ArchiveReader` applies that to every reader, so feeds and statements get `TOO_OLD` there as they do at a deleted chunk. `LackingRows` reads the chunk again before a search passes it, since a move may just have brought it back. The search goes on where the next chunk begins, which may be one of rows that were stored again from the middle of the damaged one.

A chunk on a bad sector or in a cold storage class may yet be whole, and stays `UNAVAILABLE`. So does a damaged one that nobody has given up. Having `--lost` delete damaged chunks was rejected: it would have to read the whole archive, and it promises to delete nothing.

**Tests.** `UnbrokenLogTest.aDamagedChunkIsAHoleOnceItWasGivenUp` and the two that follow it.

**Cost.** A search fetches a damaged chunk twice.
