# One node's fast monotonic clock took every date ahead

Kind: wrong answer. State: fixed.

**Who found it.** An independent tester (a model), on real nodes of release 0.5.0, while it tried to repeat an old sighting of 3,345 wrong dates. This explains that sighting.

**How it showed.** A follower whose monotonic clock ran 0.9% fast was paused for two minutes. When it returned, the healthy leader dated payments 0.9 s after their answers had arrived.

**The cause.** A node that hears no majority runs its time on by the monotonic clock. Its ledger clock rose to that time, never goes back, and is passed to the peers, which take the latest.

**The fix.** The ledger's clock goes by `MajorityClock.reachedMillis`. That counts the time since a majority was last heard only as far as both of the machine's clocks show it. A date that is too early does no harm, since the next report mends it.
Telling the peers nothing while no majority is heard would not have been enough: the node had already raised its own clock, and would have told them a moment later.

**The test.** `MajorityClockTest.aFastMonotonicClockTakesNoDateAheadWhileTheNodeIsAway`.
