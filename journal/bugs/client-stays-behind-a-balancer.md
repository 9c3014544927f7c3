# Behind a load balancer, the Java client stayed on a connection that could not serve it

Kind: hang. State: fixed.

**Found by** an independent tester (a model), with haproxy.

**How it showed.** The client's node was cut off from its peers. Every write failed for 45 s, while a new client wrote through the same address at once. And after the reload of a proxy that ends HTTP/2, the client's writes went on but it could open no feed.

**Cause.** The client took an address for a node, and dialled again only when a connection had ended or fallen silent. The cut-off node answered its pings. The proxy had sent `GOAWAY`, and kept the session's stream.

**Fix.** A link dials again when writes wait and its node has named no leader for 10 s. It also does so when a feed or a backup needs a stream and the connection takes no more.

**Rejected.** Dialling again whenever the node has no leader: that would break a backup from a survivor every 10 s. So a client that only reads still stays. Ending the session at every `GOAWAY`: a stopping node sends one, and then answers the writes that it has taken.

**Test.** `SchedulingTest.behindABalancerItDialsAgainWhenItsNodeStaysCutOff`, and `DirectChannelTest.aServerThatIsGoingAwayFinishesItsCallsAndGetsNoNewOne` for the channel's part.

**Cost.** During an outage, a client with waiting writes makes a new connection to each node every 10 s.
