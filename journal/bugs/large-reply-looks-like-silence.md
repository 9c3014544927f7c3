# On a slow line, a large read never finished

Kind: hang. State: fixed.

**Found by** a model testing a67a63e.

**How it showed.** At 20 to 50 Mbit/s, a get of 1 MiB moved from node to node.

**Cause.** The pong queued behind the reply.

**Fix.** 0.2.0 had mended it. Any byte counts as a sign of life.

**Test.** `JavaClientIT.aLargeValueCrossesASlowLineInAWriteAReadAndAFeed`. It was not run with the fix removed.

**Cost.** None.
