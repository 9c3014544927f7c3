# A node whose wall clock was fast dropped its unpinned history at a restart

Kind: promise. State: fixed.

**Found by** a model testing the core on real nodes at eca52f2.

**How it showed.** With a clock 20 minutes fast, five restarts of six left that node saying `TOO_OLD` of a version under a minute old.

**Cause.** Until it has heard a majority's clocks, a node has only its own. Serving waited for them, but reclaiming did not.

**Fix.** Until then no history goes for its age. By reading, a slow clock had the same effect: what was replayed was dated early, and had expired once the time was known. So until then the time is also no earlier than the log's.

**Tests.** `RetentionTest.nothingGoesForItsAgeUntilTheTimeIsKnown` and `MajorityClockTest.untilAMajorityIsHeardItIsNotKnownAndNotBeforeTheLog`, each seen to fail without its half of the fix.
The tester's case now keeps the history in four restarts of four.

**Cost.** A node that starts without a majority keeps its history, within `history_disk`, until it has one.
