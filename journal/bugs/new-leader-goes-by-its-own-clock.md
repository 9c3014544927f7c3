# A leader that had just started could date writes by its own clock, and `status` hid that clocks disagreed

Kind: wrong answer. State: fixed.

**Found by** models testing the core, as two leads. Neither was shown on real nodes.

**Cause.** Nodes ask for each other's wall clocks every 250 ms, and an election can be quicker. Until then `hasPassed` refused, but `now()` gave the node's own time.
Nothing reported the doubt that makes `hasPassed` refuse.

**Fix.** A node neither serves nor gives IDs until it has heard a majority's clocks, or a peer's settled time. `limited_by` says so, and says how far apart the clocks are while that
keeps deadlines from being judged.

**Test.** `WallClocksTest`, both cases seen to fail without the fix.

**Cost.** After a start, up to 250 ms more before a node serves. One whose every round trip takes over 500 ms does not begin to.
