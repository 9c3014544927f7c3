# A restore to a time after the archive's end passed for the state at that time

Kind: wrong answer. State: fixed.

**Found by** a model testing the operator's tools, as a lead that it had not run.

**How it showed.** In the test below. A write was Committed and not yet archived, and a restore to its time succeeded without it.

**Cause.** The replay ended at the first entry dated later, or at the end of the log, and did not tell the two apart.

**Fix.** Before the replay, the command requires a chunk that is dated after the time. Otherwise it refuses, and names the archive's last ID.

**Test.** `MissingEndTest.aTimeThatTheArchiveHasNotPassedIsRefused`, seen to fail without the fix. `LogArchiveIT` runs the command.

**Cost.** A cluster that was only quiet looks the same, so its operator must give the ID too.
