# A current read with `after` stepped back from its connection's own write in silence

Kind: wrong answer. State: fixed.

**Found by** two models, testing the core and reading the reports at a67a63e.

**How it showed.** On one HTTPS connection, a write was Pending and then Invalid. A read with `after` set to an older, Committed
ID gave 200 and the old value. It still did at 9bd4e92. The Java client did the same, and said so in its manual.

**Cause.** The rule worked by adding an `after` to the request, so it stood aside if there was one.

**Fix.** The node [checks the version that was read](../own-writes.md), whatever the request names. In the Java client, too,
`after` now adds to the client's own writes. The outside check now holds reads with `after` to the rule as well.

**Test.** `ReadsTest.aReadAfterAnOlderIdStillTellsOfALostWrite`, and
`CutOffIT.onlyTheNoticeOfALostWriteLetsLaterReadsGoOnWithoutIt`. On the old code that test fails at an earlier line. A tester's
script showed this case there.

**Cost.** `ROLLED_BACK` on a current read with `after` may be about another ID than the one named: look at its `txid`. Just after
an election, a read may be `UNAVAILABLE` where it used to wait.
