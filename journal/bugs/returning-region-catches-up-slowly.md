# A region that returned under load served only after minutes

Kind: promise. State: fixed, but for a node on a slow host.

**Found by** an independent tester (a model), on seven machines with release 0.5.0.

**How it showed.** A region was away for 150 s at 40,000 writes a second, and served 160 s after its return. An emptied replica had its copy after 81 s, and served only once the load had ended.

**Causes.** Each node pulled the same log over the long link. Messages that only queued on the full link were sent again. And under heavy load no follower got more than 96 MiB a second, or 32 beyond the rate of writes.

**Fix.** [A region returns](../a-region-returns.md) has the design, the figures and the failed tries.

**Tests.** `ReturningRegionTest`, and `InflightsTest.aBacklogThatQueuesOnAFullLinkIsNotTakenForLostWhenItsMessagesOvertakeEachOther`.

**Cost.** A slow neighbour can hold a returning node back for 5 s, and then for a quarter of its time. A part of a backlog that is really lost is sent again at least 200 ms later than before.
