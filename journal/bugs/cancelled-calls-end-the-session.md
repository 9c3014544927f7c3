# 405 cancelled calls in a minute closed their connection, and the session on it

Kind: hang. State: fixed.

**Found by** a model testing a67a63e.

**How it showed.** The session ended though nothing was wrong with it.

**Cause.** Armeria's limit on reset streams.

**Fix.** 0.2.0 had mended it. Cancelled calls no longer close the connection at that rate.

**Test.** `SessionIT.cancelledCallsDoNotEndTheSessionBesideThem`. It was not run with the fix removed.

**Cost.** None.
