# A process on a copy of a follower's folder made most writes through the real one fail

Kind: crash or hang. State: fixed.

**Found by** a model testing a67a63e. 18 of 20 writes failed, and no log said why.

**Cause.** The two processes kept taking each other's connections.

**Fix.** Version 0.2.0 had mended it: a greeting names its process, and while a member answers at its address any other process with its
certificate is refused. The reproduction was run again at 9bd4e92, and no write failed.

**Test.** `PeersTest.aCopyOfANodeIsShutOutEvenIfItCameFirst`.

**Cost.** None now.
