# A Java client's picture of the cluster went stale

Kind: hang. State: fixed.

**Found by** two models testing a67a63e.

**How it showed.** It got `UNAVAILABLE` from a healthy cluster after machines were replaced, or after a failover that its dead
idle connections hid. A seed behind a load balancer made it drop a healthy node, and the pin there.

**Cause.** It did not follow the members, pinged no idle link, and matched a greeting with the seed's old name.

**Fix.** 0.2.0 had mended it. It follows each greeting, and pings while writes wait for a leader.

**Test.** `SchedulingTest.aClientFollowsTheClusterWhileEveryMachineIsReplaced`,
`aWriterFindsTheNewLeaderThoughItsIdleConnectionsHaveDiedUnnoticed` and `aSeedThatLandsOnAnotherNodeLeavesNoNodeOut`. It was not
run with the fix removed.

**Cost.** None.
