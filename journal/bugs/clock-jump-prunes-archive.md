# A short jump of the clocks made the archive's retention delete fresh log

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at 9bd4e92.

**How it showed.** With `retention = "30d"`, the wall clock of a one-node cluster was put 60 days ahead for 15 s. The jump made a copy of the state due, and
the pruning after it deleted all but the last earlier copy, and the log before that. A payment of minutes before could no longer be restored to.

**Cause.** The copier pruned by the earlier of the log's newest time and its own clock. Those are two readings of the same clocks, and jump together.

**Fix.** It also goes by `Horizon.lastingMs`, the time by which request IDs are forgotten. `PeriodKeeper` moves that only to the earlier of now and the last seal,
so a jump must last a whole period to count. `UnbrokenLog`, which lets the retention excuse a hole, goes by the same time.

**Tests.** `ArchiveRetentionTest.aShortJumpOfEveryClockDeletesNothing` fails with "the archive has no Committed transaction 1.3" if the copier goes by its clock.
`PeriodKeeperTest.aShortJumpOfEveryClockLetsNothingGo` holds the horizon's time during a jump.

**Cost.** Pruning lags by up to two periods, which is two hours by default, however short the archive's retention. A copy made during a jump is dated ahead, and is kept until then.

**What else was weighed.** Ageing by the date of the copy before would need no horizon. But under heavy writes copies follow each other within minutes, and a jump would outlast two.
