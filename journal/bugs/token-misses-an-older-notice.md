# A program with a token missed its notice across the upgrade from 0.2.0

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes. The program sent its token before the upgrade, as the changelog asks. The leader of 0.2.0 crashed with the write Pending, and returned upgraded. The program then read on without the write.

**Cause.** Release 0.2.0 ignores tokens, and keeps a write for its certificate and address. A read with a token asks for no such source.

**Fix.** In the file of an earlier release, each write that is kept for readers without a token is owed to the identity's tokens too. This release marks its own files with a last line, or the notice would return at every restart.

**What is left.** Those tokens share that one notice, since the file does not say whose write it was. That is all that 0.2.0 promised. A token that had no part in it can get the notice once.

**Test.** `PooledWritesTest.aTokenIsToldOnceOfAWriteThatAnEarlierReleaseKeptForNoToken`, seen to fail without the fix.
