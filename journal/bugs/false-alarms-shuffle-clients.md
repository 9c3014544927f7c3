# Clients stayed on a slow follower, since every false alarm shuffled them

**Found by** tracing writes on seven machines.

**How it showed.** A follower whose host withheld three cores was 20 to 30 ms slower than its neighbour for minutes, and kept a sixth to a third of its region's writes. Those were two thirds of the slowest 1%.

**Cause.** An answer that was 12 ms late sent its client to the other follower for good. Most such lateness was the leader's or the client's own, so each client changed sides about every two seconds, whatever its looks had found.

**Fix.** An overdue home has a stand-in for 200 ms before it is left, and looks remember who was slower. [The figures and the failed first try](../fewer-wake-ups.md#a-client-keeps-to-the-quicker-node) have their own page.

**Test.** `SlowNodesTest.aNodeThatIsSlowInBurstsLosesItsClientsUntilTheBurstsEnd`.

**Cost.** A region's writes now gather on its sound follower, which is so much the busier.
