# A bank's backlog of writes held up its reads on a cut-off leader

Kind: hang. State: fixed.

**Found by** a model testing a67a63e.

**How it showed.** Reads and status questions hung until the network healed.

**Cause.** The node stopped reading the session, but showed signs of life.

**Fix.** 0.2.0 had mended it. Writes are held back by credit, and a session is read regardless.

**Test.** `CutOffIT.aBacklogOfWritesHoldsUpNoReadOnItsSessionAndIsAnsweredWithoutAMajority`. It was not run with the fix
removed.

**Cost.** None.
