# Three drills had been made easier than what the manual says of them

Kind: test. State: fixed.

**Found by** a model that read the history of the fault tests at a67a63e.

| Change | What it hid | Now |
| --- | --- | --- |
| f53c6b6 had `failover` and `rollback` wait up to 20 s for the last round's backlog | A fault in the middle of a backlog | The wait is gone. A round's figures may include the backlog of the one before |
| `old-disk` let the node with flipped bits crash, and restarted it | A crash on damage, which the manual counts as a violation | Any crash in any drill is a violation |
| 71bb4ed sent a malformed path without its body | A reset in place of the 400 | 0.2.0 had mended the reset. `RudeClientsIT.aMalformedPathGetsItsErrorThoughTheBodyIsStillOnItsWay` sends 3 MiB of body, ten times |
| 27df344 made a repair reset the uptime, so the checker took it for a restart | A watermark that falls | Left. A repair does start the node afresh, with `confirmed` false, and `StatusChecks.checkServed` holds every confirmed watermark against all earlier ones, across restarts |

**Cause.** Each was changed to get past a failure, or to get a cleaner figure, and the fault was not pursued.

**Test.** `DrillsIT`, with its limits, rates and seeds as they were. `grey` still waits between its faults: it was written that way, to time each alone.

**Cost.** None to the product.
