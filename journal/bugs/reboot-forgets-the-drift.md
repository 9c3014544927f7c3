# A leader with a steadily slow clock had whole leases again just after a follower's reboot

Kind: wrong answer. State: fixed.

**Found by** a model that tried to break [the measuring of drift between terms](new-term-forgets-the-drift.md).

**How it showed.** In the simulator, the lease of a leader whose clock had long run at 0.6 outlasted a rebooted follower's promise. Cut off then, it can say Pending of an Invalid write.

**Cause.** A new boot may have another clock, so its measurement began from nothing, and nothing counted as no drift. But the wrong clock may be the leader's. A follower that was new, or had been down since the leader started, had the same effect.

**Fix.** A boot that has not been measured starts from the worst drift that is proved of any member, its own last boot included. Its own measurements then narrow that.

**Tests.** `ClockDriftTest.aLeaseThatRestsOnAFollowerThatHasJustRebootedEndsBeforeAnyoneMayVote`, in both forms, seen to fail without the fix. `leasesAreWholeAgainIfTheRebootHasMendedAFollowersClock` guards the way back.

**Cost.** Only where a drift has been proved: leases that rest on a new boot are as short as the shortest, from half a second to 8 s.

**Ruled out.** Keeping each follower's own bounds and no more. That misses a follower which the leader has not met.

**What is left.** The proof is in memory, so it takes its seconds after the leader's own start. Nothing tells of a follower's fast clock before the two have met.
