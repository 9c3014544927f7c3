# One lagging replica slowed every commit

Kind: promise. State: fixed.

**Found by** a model testing the core at a67a63e, on real nodes.

**How it showed.** With 15 ms more on one follower's links, the median commit went from 6 ms to 40 ms and stayed there.

**Cause.** The first follower by name relayed for its region, however slow it was.

**Fix.** 0.2.0 had mended it. Only neighbours that answer about as soon as the quickest are hubs. The original case passes on real nodes.

**Test.** `RelayTest.oneReplicaWhoseLinksAllLagSlowsNoCommit`, which is new. I did not see it fail, as the faulty code is gone. The median stays at 11 ms. With a lagging hub, over 1% of the
first four seconds' entries took 41 ms.

**Cost.** None beyond that of 0.2.0.
