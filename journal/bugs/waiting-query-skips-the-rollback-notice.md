# A current-view query that had waited for a time lacked its caller's undone write, and gave no notice

Kind: promise. State: fixed.

**Found by** a model testing [the fix for payments in flight](statement-misses-payments-in-flight.md), which caused it.

**How it showed.** A connection got Pending from a leader that had just been cut off, and asked for a statement with a past `until`. The write turned Invalid while the node caught up. The answer was 200 at a version without it, 6 times of 6, and only the next read got `ROLLED_BACK`.

**Cause.** After catching up, `TimeWaits` ran the query again in the committed view, where the caller's own writes are not checked.

**Fix.** A current query is run again in the current view, whose version includes the committed one.

**Test.** `TimeWaitsTest.aCurrentQueryIsToldOfItsOwnUndoneWrite`, seen to fail without the fix.

**Cost.** Such an answer may be of a version that is not committed yet, or `UNAVAILABLE` without a lease, like any current read.

**Failed tries.** None. Checking the committed run afterwards was dropped unbuilt: it could still lack a write that became Pending meanwhile.
