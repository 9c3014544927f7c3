# Under light traffic, a leader whose link collapses keeps the lead for seconds

Kind: stall. State: open.

**Found by** an independent reviewer (a model), who saw that commits d9584b77 and 09c5a72a had changed a fault test's workload with no reason given.

**How it shows.** Both earlier workloads fail in the simulator. At 200 writes a second, the hand-over takes 5.8 s with a link of 2,000 bytes a second, where the test allowed 2 s. With 8,000 it takes 3.9 s, where the test allowed 3 s.

**Cause.** Not traced. `LinkCollapse` acts only once the neighbours' rate halves, so these cases probably take the slow rule. No fix has been tried.

**Test.** `SlowLeaderTest.itDoesSoUnderLightTrafficToo` has both workloads back, and is expected to fail.
