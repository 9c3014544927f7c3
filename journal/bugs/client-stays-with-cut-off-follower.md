# A client stayed with a follower that had lost its peers

Kind: hang. State: fixed.

**Found by** a model testing a67a63e.

**How it showed.** Writes were `UNKNOWN` after 30 s, and handles stayed Pending. With a timeout under 2 s, every read failed.

**Cause.** The follower answered pings, and only its refusal, after 2 s, made the client turn away.

**Fix.** 0.2.0 had mended it. The client leaves a node that names no leader.

**Test.** `SchedulingTest.writesAndHandlesLeaveAFollowerThatHasLostItsPeers` and
`readsLeaveAFollowerThatHasLostItsPeersThoughTheyTimeOutBeforeItRefuses`. It was not run with the fix removed.

**Cost.** None.
