# Idle streams between nodes had no keep-alive

Kind: hang. State: fixed.

**Found by** a model reading the code at a67a63e.

**How it showed.** It was only reasoned: a firewall would drop 32 of a follower's 38 streams.

**Cause.** Only some streams carried anything while idle.

**Fix.** 0.2.0 had mended it. Both ends keep every stream alive.

**Test.** `PeersTest.bothEndsKeepEveryIdleStreamAlive`. It was not run with the fix removed.

**Cost.** None.
