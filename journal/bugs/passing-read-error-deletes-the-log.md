# A read error of 200 ms at a start made a node delete its sound log

Kind: loss. State: partly fixed.

**Found by** a model testing the core on real nodes at 13a4228.

**How it showed.** Reads of the log gave `EIO` for 200 ms while a node started, as when a network volume fails over. Every segment was deleted. On a lone node, and on three that all met the error, none of 20 Committed writes was left.

**Cause.** [What cannot be read](unreadable-sector-is-not-damage.md) counted as damage after three tries within microseconds, and the log was cut at once. Likewise, a lone node whose state failed to open once opened its log
for an empty engine, which cut it at old damage that the state did not mind.

**Fix.** Before anything is cut, the ends of all segments are read. If several fail, or the only one, the disk is out of reach: the node exits and changes nothing, however long that lasts. Otherwise the whole log is looked at again, and only
damage that shows twice counts. A lone node without its state first checks its log without changing it.

**Tests.** `DamageTest.aDiskThatIsOutOfReachAtTheStartLosesNothing` and `SalvageTest.aLoneNodeWhoseStateFailsOnceKeepsTheLogAfterOldDamage`, seen to fail without the fix. The tester's case keeps all 20 writes, on one node and on three.

**Cost.** A disk that has really lost several segments, or the header of its only one, needs an operator to empty the folder. A damaged log is read twice.

**What stays open.** An error in one place that outlasts both looks is taken for a bad sector, and so is one that spares the segments' ends because they are cached. `SalvageTest.oneSectorThatCanBeReadAgainLaterCostsNothing` is the known issue.
A running node that meets an error in a flushed segment trims it early, archived or not.

**Left to try.** Keep the segments that are cut until the node is confirmed, and take them back at a later start. That was thought through and not built: cut files are recycled in place, a newer segment overrides them, and the vote must not go back with them.
