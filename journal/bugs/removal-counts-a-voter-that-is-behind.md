# `member remove` counted a voter that could not catch up, and the cluster stopped

Kind: crash or hang. State: fixed.

**Found by** a model testing the core, as a lead from reading the code. The simulator shows it.

**How it showed.** c answers heartbeats but gets no entries. The removal of b is accepted, and takes effect at once. Nothing commits any more, and no change can undo it.

**Cause.** A voter counted as working if it was confirmed, answered, and did not call its own disk stalled.

**Fix.** A change that removes a voter begins only while a majority of those that stay is under a lease behind, and the command keeps asking. A voter that is 5 s behind does not count as working, and the change is refused.

**Test.** `ShrunkClusterTest.aVoterThatGetsNoEntriesIsNotLeftToMakeAMajority`, which failed before the fix.

**Cost.** Under overload, `member remove` and `replace` may wait or be refused.
