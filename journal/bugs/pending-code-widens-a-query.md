# A query's new code answered members while its activation was only Pending

Kind: security. State: partly fixed; the rest is a [known issue](../../docs/known-issues.md#open-bugs).

**Found by** an independent tester (a model), by reading. I showed it in a test, and not on real nodes.

**How it showed.** A query left out what its caller may not see, and a new version showed more. While that version's activation was Pending, a member's current read got the wider answer. The activation may turn Invalid, so no committed code had ever allowed that.

**Cause.** [The earlier fix](pending-query-answers-members.md) covered only a query that the committed version lacks. Any other was refused only if its old code threw `FORBIDDEN`.

**Fix.** One rule replaces that case: a member's query beyond the watermark gets `UNAVAILABLE` unless its application has the same version in both states.

**Left.** A call that asks for its Pending answer runs the newest code, as every transaction must, and gets that code's result. Only its look-ups in `tx.rights()` are held to the watermark.

**Test.** `ReadsTest.norDoesTheNewCodeOfAnOldQuery`, seen to fail without the fix. `aQueryThatFindsNothingAtTheWatermarkStillAnswers` had used a change of code to stand for a Pending row, and now has such a row.

**Cost.** Members' current queries of an application are refused, and can be retried, for the round trip in which its activation commits.
