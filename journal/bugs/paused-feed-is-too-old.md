# A feed that paused for 16 minutes got `TOO_OLD`

Kind: promise. State: fixed.

**Found by** a model reading the manual at a67a63e.

**How it showed.** It was only reasoned.

**Cause.** The log was kept no longer than the history.

**Fix.** 0.2.0 had mended it. The log is trimmed by `log_disk` alone, and not by age.

**Test.** `SegmentedLogTest.trimmingWaitsForTheBudgetTheEngineAndOtherReplicas`. It was not run with the fix removed.

**Cost.** None.
