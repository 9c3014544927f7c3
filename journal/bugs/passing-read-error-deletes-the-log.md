# A read error of 200 ms at a start made a node delete its sound log

Kind: loss. State: fixed.

**Found by** a model testing the core on real nodes at 13a4228.

**How it showed.** Reads of the log gave `EIO` for 200 ms while a node started, as when a network volume fails over. Every segment was deleted. On a lone node, and on three that all met the error, none of 20 Committed writes was left.

**Cause.** [What cannot be read](unreadable-sector-is-not-damage.md) counted as damage after three tries within microseconds, and the log was cut at once. Likewise, a lone node whose state failed to open once opened its log
for an empty engine, which cut it at old damage that the state did not mind.

**Fix.** Before anything is cut, the ends of all segments are read. If several fail, or the only one, the disk is out of reach: the node exits and changes nothing, however long that lasts. Otherwise the whole log is looked at again, and only
damage that shows twice counts. A lone node without its state first checks its log without changing it.

**Tests.** `DamageTest.aDiskThatIsOutOfReachAtTheStartLosesNothing` and `StartupRecoveryTest.aLoneNodeWhoseStateFailsOnceKeepsTheLogAfterOldDamage`, seen to fail without the fix. The tester's case keeps all 20 writes, on one node and on three.

**Cost.** A disk that has really lost several segments, or the header of its only one, needs an operator to empty the folder. A damaged log is read twice.

**What that left.** An error in one place that outlasted both looks was taken for a bad sector, and so was one that spared the segments' ends because they were cached. That cut the log for good.

**Second fix.** Such a cut is provisional (`ProvisionalCut`). A file marks it, and no segment is deleted or reused until the node takes an entry or is confirmed, which needs a peer's log or `recover`. Until then a start drops the empty
segments made since, and reads the old ones again. The running node repeats the failed read every 2 s, and opens its storage again once it works. A really bad sector on one node of several is mended as before.

**Its tests.** `StartupRecoveryTest.oneSectorThatCanBeReadAgainLaterCostsNothing` was the known issue. `PassingErrorTest.aCutIsTakenBackOnceTheSectorCanBeRead`, with power cuts, `aCutThatMadeTheLogGoOnFromTheEngineIsTakenBack`
and `PassingReadErrorIT.logsThatAreCutAtAStartComeBackWhole`, on one node and three, fail without it.

**Its cost.** The entries come back, but the disk still counts as lost, so a lone node or a majority waits for `recover`. Given after the node has taken its log back, that loses nothing; given before, it loses the rest.
Nothing is trimmed while a cut is provisional. If the cut log misses the state and the node crashed within a second of a flush, both still move to `damaged/`, whole, for an operator to put back.

**Errors that come and go.** A model testing the first fix on real nodes had 70% of reads fail. The second look then cut at any other place, and a lone node lost Committed writes in 4 of 5 runs. Such a cut is now provisional too, and a read
counts as a bad sector only if it fails 8 more times; otherwise the node exits, so no `recover` is needed. The ends of segments are read past the cache. Test: `PassingErrorTest.readsThatFailNowAndThenCostAStartNeitherEntriesNorItsVote`.

A vote file that alone fails those 8 reads is written anew, as one with a bad checksum is. No entry is cut for it, but the disk counts as lost.

**Weighed and dropped.** Taking the vote's "intact" back too would need no operator. But while the log is short, the witness and the peers' memory cannot show that the disk is also old, and that evidence is used up.
Having a lone node exit would leave no way on from a sector that is really bad, and would not help a majority.

Relatives: [data set aside](passing-read-error-sets-data-aside.md), [early trimming](passing-read-error-trims-the-log.md) and [a lone node's state](passing-read-error-leaves-a-state-damaged.md).
