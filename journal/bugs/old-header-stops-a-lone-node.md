# One bit in the header of an old segment made a lone node wait for `recover`

Kind: crash or hang. State: fixed.

**Found by** a model testing the core on real nodes at 13a4228.

**How it showed.** All was flushed, and one bit was flipped in the oldest segment's header. The node said that Committed writes may be lost.

**Cause.** Any damaged header counted as a loss, though the same file could be deleted with no effect.

**Fix.** It is none if the next sound segment starts at or before the engine's position. The log then begins there.

**Test.** `DamageTest.aDamagedHeaderOfAFlushedSegmentIsNoLoss`, seen to fail without the fix. The tester's case now serves.

**The identity.** The same tester flipped a bit in `identity`, and a lone node refused to start. Nothing else showed which cluster the data is from. There is now a second file, from which a start mends the first (`DataFolderTest.eitherRecordOfTheIdentityMendsTheOther`).
