# A corrected move left a stale place that passed for current

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0 with a bucket.

**How it showed.** The archive was moved to a second place and, before any restart, to a third. The first named both. A restore from the second passed, with none of 20 later writes.

**Cause.** A move marked only the one place that it copied from.

**Fix.** A move copies and marks [every place that the cluster was given](../moves.md), and warns of each that it cannot reach.

**Test.** `ArchiveMoveTest.aCorrectedMoveCopiesAndClosesThePlaceThatItPassesOver` and `ArchiveOwnerIT.aCorrectedMoveIsEndedAfterEveryNodeIsLost`.

**Cost.** A corrected move reads the new place once for each old one.
