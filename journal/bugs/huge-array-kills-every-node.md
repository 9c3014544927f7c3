# One call that allocated a huge array took down every node

Kind: crash or hang. State: fixed.

**Found by** a model testing release 0.1.0 on real nodes.

**How it showed.** The client resent the call to each node in turn, and all were dead in 12 s.

**Cause.** Running out of memory ended the process, and nothing remembered which call had done it.

**Fix.** 0.2.0 had [mended it](../calls-that-kill.md). The original case now gets `PROCEDURE_FAILED`, and all three real nodes go on.

**Test.** `ProceduresIT.aCallThatAsksForMoreThanTheHeapKillsNoNode` and `aCallThatKilledOneNodeIsTriedOnNoOtherAlsoAfterItsRestart`. I did not see them fail.

**Cost.** None beyond that of 0.2.0.
