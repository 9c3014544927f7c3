# Rotating a node's certificate could stop the node

Kind: crash. State: fixed.

**Found by** an independent tester (a model), in 2 of 18 rotations while clients connected.

**How it showed.** The node stopped with "Not an EC key: ECDSA".

**Cause.** The reader of keys asked for the algorithm `ECDSA`, and fell back on `EC` only because the JDK has none of that name. By the tester's reading, Armeria registers a provider that has one for the whole JVM while it builds a TLS context. The JDK refuses to sign with that provider's keys.

**Fix.** The reader asks for `EC`.

**Test.** `PemTest`.

**Cost.** None.
