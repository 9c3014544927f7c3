# After a node restarts, a read there lacks the identity's lost write in silence

Kind: wrong answer. State: open.

**Found by** a model that tried to break [the notice for an identity](pool-misses-own-write.md), on real nodes, in one run.

**How it shows.** A write is Pending, its node restarts, and the write turns Invalid. The identity's next current read on that node, without `after`, gives the older value and no `ROLLED_BACK`.

**Cause.** The node keeps each identity's Pending writes only in memory. No fix was tried.

**Test.** None yet.
