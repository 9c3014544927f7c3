# A restarted node was said to serve "at once", and was silent for 5 to 17 s

Kind: promise. State: fixed as far as it can be.

**Found by** a model comparing the manual of 0.1.0 with its figures.

**Cause.** The JVM has to start. The node must then catch up, or it could show less than it had shown before.

**Fix.** 0.2.0 starts sooner. In six restarts on a busy machine under light load, a node listened after 3.0 to 5.7 s, and was ready at most 1.6 s later.
Neither wait can be removed, so the manual now names both.

**Test.** `OutageTest.aRestartedFollowerServesAsSoonAsItHasCaughtUp`, which is new and was not seen to fail, and `RejoinTest.aRestartedFollowerServesNothingOlderThanItDidBefore`.

**Cost.** None.
