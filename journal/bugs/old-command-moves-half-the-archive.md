# The command of 0.3.0 moved an archive without what followed a recovery

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on a real node.

**How it showed.** `archive move` and `archive sync` both succeeded, and a payment that had retired after the recovery was then `TOO_OLD`. Only the old place had it.

**Cause.** That command knows nothing of [a recovery's part](../recoveries-in-the-archive.md). The nodes took the missing record for a recovery that they had yet to announce, and began the part again.

**Fix.** A node's bookmark names the place and the part that it last used. If another place lacks that recovery, the node counts it as down, keeps its log, and names the old place. So `sync` fails and nothing retires, until `archive move --from` has fetched the rest or `--lost` has given it up. If the node still reaches the old place, and that says that it has moved here, the node fetches the rest by itself (`HalfMove`). The refusal alone had left the retired payment `TOO_OLD` until an operator acted.

**Ruled out.** The nodes cannot refuse the command itself, since it asks them only for their status.

**What is left.** A node on an empty disk has no bookmark. If it is the first to use the new place, only `status` and `archive check` name the missing rows, as before. The old place still has them.

**Tests.** `RecoveredArchiveTest.aPlaceToWhichOnlyTheFirstPartWasMovedIsUsedOnceItHasTheRest`, `aPlaceToWhichOnlyTheFirstPartWasMovedIsUsedOnceTheRestHasBeenGivenUp` and `ArchiveMoveTest.aNodeFinishesAMoveThatLeftARecoveryBehind`.

**Cost.** Each look at the archive reads the bookmark.
