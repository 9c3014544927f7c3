# A Java client stopped for good when the system refused its transport another thread

Kind: hang. State: fixed.

**Found by** a review of [the client's threads](../client-threads.md). No release had it.

**Cause.** A thread took a slow client's loop from the queue, and asked for a second thread before it gave the loop its turn. At a limit on threads, as a container may have, that throws.
The loop was then neither queued nor running, and never got another turn.

**Fix.** If no thread can be started, the transport goes on with those that it has.

**Test.** `LoopPoolTest.aSlowLoopKeepsItsTurnsThoughTheSystemGivesNoFurtherThread`.
