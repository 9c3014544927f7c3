# `StartCachesIT` failed once

Kind: test. State: fixed, by reasoning.

**Found by** the full check, once, while 0.2.0 was being written.

**Cause,** not proved. The training for the start caches runs three nodes. The likeliest cause is that an outgoing connection was given one of their ports
between its choice and the node's start.

**Fix.** The training takes its ports from 10,000 to 19,999, and test clusters theirs from 20,000 to 32,000, both below the range of outgoing connections. A test JVM keeps the
first port of its block bound, which keeps other JVMs out. If the test fails again, it prints the training's log.

**Test.** None shows the race. `StartCachesIT` has passed in every full check since, one of them with six runnable threads for each core.

**Cost.** None.
