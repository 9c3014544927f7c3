# `archive sync` said that the archive held everything, while no restore could reach the present

Kind: wrong answer. State: fixed.

**Found by** a model testing the operator's tools at f571b86.

**How it showed.** A chunk after the newest copy of the state was deleted, or a piece of the only copy. `archive sync` and `status` were content, and the restore failed.

**Cause.** Whether the archive was restorable was worked out only until it first was. And a copy's name passed for the copy.

**Fix.** The writer works it out every 10 s, and any node at each `sync`, from the newest copy's list, its pieces' names and the chunks since. The writer's slow
rereading now covers those chunks too. A loss shows in `status`, and a new copy bridges it. An object that rots takes [a reading](sync-misses-fresh-damage.md) to find.

**Test.** `ArchiveTest.theLossOfWhatARestoreNeedsAndNoLogHasIsReportedAndBridged` and `aNodeThatDoesNotWriteLooksAgainWhenItIsAsked`.

**Cost.** The writer lists the archive for up to a twentieth of its time, and `sync` waits for one listing.
