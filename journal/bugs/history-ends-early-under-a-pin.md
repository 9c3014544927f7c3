# A page of history lacked `next` when its pin had outlasted a copy of the state

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients, as a lead. It was confirmed by reading, and not on real nodes.

**How it showed.** A key's history would seem to end after its first page.

**Cause.** `next` was compared with the oldest version of the new state, but a pinned version is read from the replaced one.

**Fix.** The engine is asked whether it keeps that version.

**Test.** `RetentionTest.aPinOutlastsTheInstallOfACheckpointThatLacksItsVersion` checks the engine's answer, not the page. It
was seen to fail with the old comparison.

**Cost.** None.
