# One passing error deleted a state that was kept for its pins

Kind: promise. State: fixed.

**Found by** an independent tester (a model), by reading.

**How it showed.** After a start that could not read one of its files, the pinned version was `TOO_OLD` for good.

**Cause.** `PinnedStates` deleted any state that failed to open.

**Fix.** It tries again at each upkeep, for about a minute. Reads of that version are `TOO_OLD` meanwhile.

**Test.** `RepairedPinsTest.aKeptStateOutlivesAnErrorThatPasses`.

**Cost.** A state that is really damaged keeps its space for that minute.
