# After a restore, what the retention had deleted passed for a hole

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at eca52f2.

**How it showed.** `ledger statement --since` failed for a span inside the retention, `archive check` called periods lost, and a feed's error named the restore as the place to go on from.

**Cause.** The retention's edge is a copy of the state, and only the present incarnation's were looked at.

**Fix.** Those of every incarnation count, if their ID lies on this history.

**Test.** `ArchiveRetentionTest.aReaderOfARestoredClusterIsToldWhatItsParentsRetentionGaveUp` and `theCopiesOfAnotherHistoryGiveUpNothing`.

**Cost.** A few more listings where a reader meets the edge.
