# Stopping the leader kept the lead out of the preferred region for five minutes

Kind: broken promise. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** The preferred region's leader was restarted with SIGTERM, and led again after 293 s instead of about 20.

**Cause.** A stopping leader hands over through the same request as an operator, and an operator's choice stands for five minutes.

**Fix.** The successor of a leader that is stopping is not pinned.

**Test.** `LeadPreferenceTest.theSuccessorOfALeaderThatStopsIsNotTakenForAnOperatorsChoice`.

**Cost.** Such a restart is followed by a second hand-over sooner.
