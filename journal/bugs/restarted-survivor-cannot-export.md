# `export --at` failed on a restarted survivor once rows had retired

Kind: broken promise. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** The majority was lost, and the survivor's process had restarted. `backup --at` worked, but an export at the same version stopped midway with "this node has not caught up since it started".

**Cause.** An export reads retired rows through the feed. Such a node [serves reads that name a version](restarted-survivor-serves-nothing.md), but it refused every feed.

**Fix.** The committed log is the same on every node. So a node whose disk is trusted gives an administrator on its own machine the feed up to its watermark, and refuses there as it did before.

**Ruled out.** Serving operators too. Which rows they get depends on the newest rights, and a node that is far behind would lead them past rows that they are owed.

**Test.** `FeedsTest.aSurvivorThatIsRestartedGivesItsAdministratorTheCommittedLogAndNoMore`, seen to fail without the fix, and `andOthersNoneOfIt`.

**Cost.** Such a feed can wait at the watermark for 2 s before it moves to another node.
