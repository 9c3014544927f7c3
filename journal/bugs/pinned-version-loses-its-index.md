# A pinned version lost its index at a later deployment

Kind: broken promise. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** An administrator pinned a version and read one page of an index. A deployment dropped the index, and the second page was `NOT_FOUND`.

**Cause.** A read took the table's indexes from the newest catalog, whatever version it read.

**Fix.** It takes them from the table's declaration at that version. An index that has been dropped since has no rule any more, so it is open only to admins and auditors. Its old rule may be the very reason why it was dropped.

**Test.** `OldRowsIT.aTableThatIsLeftForAWhileLosesNoRowOfAFeedAndNoIndexOfItsPast`.

**Cost.** None.
