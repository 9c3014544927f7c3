# A handle said Invalid while an earlier attempt of the same write could still take effect

Kind: wrong answer. State: fixed.

**Found by** a model testing a67a63e.

**How it showed.** The first attempt of a `submit` was delayed, the second was rolled back, and the first then arrived and paid.

**Cause.** `UntilIssued` forgot that an attempt was in doubt.

**Fix.** 0.2.0 had mended it: after an unanswered attempt, `submit` waits for a commit and sends an Invalid attempt again.

**Test.** `WritesTest.noHandleCanTurnInvalidWhileAnEarlierAttemptMayStillTakeEffect` plays that order. It was checked by reading
the code and running the test, not by removing the fix.

**Cost.** Such a `submit` takes as long as a `write`.
