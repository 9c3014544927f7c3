# `ledger lag` started again from zero at a restart

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** A bank was over 83 s behind. After its node had restarted, the command said 6 s.

**Cause.** A node measures a lag by its own samples of the watermark, which begin at its start and reach back an hour. An older cursor got the age of the first sample.

**Fix.** Such a figure is marked `at least`, and is listed first.

**Rejected.** Reading the date from the log: a node's status must not wait for the disk or the archive.

**Test.** `EventReadersTest.aLagThatBeganBeforeTheNodeStartedIsMarkedAsALowerBound`.

**Cost.** One more field in the status, and `at_least` in the command's JSON.
