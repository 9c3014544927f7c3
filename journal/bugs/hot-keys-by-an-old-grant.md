# `sys.hot` at an earlier version showed a member other banks' keys of today

Kind: security. State: fixed.

**Found by** a model testing the fixes of the read path, on real nodes with no fault.

**How it showed.** A member's grant was withdrawn. Afterwards another bank's key was first written, and fought over. The member asked `sys.hot` at a version from before the withdrawal, and got the key's name, its losses and their procedures.

**Cause.** The rule and the grants came from the query's version, while the keys are always the last minute's. The query leaves keys out and never refuses, so the second run at the watermark noticed nothing.

**Fix.** For all who do not read everything, the query runs at the watermark, whichever version it names. Its rule looks grants up there too, as for a committed read.

**A wrong turn.** At first whatever the rule looked up had to be the same at the named version. A model that tried to break that kept a row's owner in the hot row itself, which nearly always has a Pending write,
and 121 of 150 queries got `UNAVAILABLE`. `hotKeysAreShownThoughTheirRuleReadsARowWithAPendingWrite` was seen to fail then.

**Not taken.** `rights()` alone mends the grant, but not a rule that an upgrade has narrowed, or a wider one that is only Pending.

**Test.** `ReadsTest.hotKeysGoByTheCommittedRuleWhicheverVersionIsNamed`, seen to fail without the fix. It changes the rule. The withdrawn grant was rerun by hand.

**Two more holes.** A withdrawal that was only Pending did not count, though keys that were fought over after it were listed. And a rule that refuses by throwing failed the whole query, with a message that named the key.
Now each key's rule is asked twice, at the watermark and at the newest version, each time with that version's own rule. Both must allow it, and a rule that throws has refused. Only the two verdicts are compared, not the rows that the rule read, so the wrong turn above does not return.
`ReadsTest.aHotKeyIsHiddenWhileTheWithdrawalOfItsGrantIsOnlyPending` and `aHotKeyWhoseRuleRefusesByThrowingIsLeftOut` were seen to fail without this.
