# Payments left every node although their chunk in the archive was damaged

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at f571b86.

**How it showed.** One bit was flipped in a chunk whose log the nodes had trimmed. `status` named it. The rows retired all the same, and no statement, export or new backup had them again.

**Cause.** Retirement went by the chunks' names. A chunk was last read when its log was trimmed, which may be years before.

**Fix.** The leader reads the log of the periods that the next seal would retire, and retires only that far. Rows of a damaged chunk are [stored again from the state](late-archive-retires-nothing.md).
What it has read counts for two hours, while it is still listed, and until anybody on that node meets damage. `archive check` now names a damaged period and goes on.

**Test.** `UnbrokenLogTest.nothingRetiresPastAHoleOrADamagedChunkThatTheStateCannotFill` and `theRowsOfADamagedChunkAreStoredAgainBeforeTheyRetire`.

**Cost.** The leader downloads all the log once more. A chunk that rots after that is still the only copy, as the manual says.
