# A query's new code answered members while its activation was only Pending

Kind: security. State: fixed.

**Found by** an independent tester (a model), by reading. I showed it in a test, and not on real nodes.

**How it showed.** A query left out what its caller may not see, and a new version showed more. While that version's activation was Pending, a member's current read got the wider answer. The activation may turn Invalid, so no committed code had ever allowed that.

**Cause.** [The earlier fix](pending-query-answers-members.md) covered only a query that the committed version lacks. Any other was refused only if its old code threw `FORBIDDEN`.

**Fix.** One rule replaces that case, at the one place where a run finds a procedure. A member gets `UNAVAILABLE` unless the procedure's application has the same version at the watermark.

**A first fix was too narrow.** It stood in front of queries alone. A call that asked for its Pending answer still got the new code's result, and so did a query or call of another application that called the new code.

**The same mistake elsewhere.** Another tester (a model) read an index directly, on real nodes. Its rule was held to the watermark, but its entries were those of a new extractor, which listed another member's row under the reader's name. The activation then turned Invalid. A member's read of an index now follows the same rule as a query. A third tester found that it must also hold when another application's procedure reads the index.

**Not taken.** Holding back only the Pending answer. A procedure's error goes out at once, whatever the caller waits for, and its message can show as much as a result. Running the old code is not possible, since the indexes at the head are the new version's.

**Test.** `ReadsTest.thePendingCodeOfAnOldQueryAnswersNoMember`, seen to fail without the fix, `pendingCodeThatAnotherApplicationsQueryCallsAnswersNoMember`, `anIndexWhoseExtractorIsOnlyPendingAnswersNoMember`, `aPendingIndexAnswersNoMemberThroughAnotherApplicationsQuery`, and `UpgradesTest.aMembersCallGetsNoResultOfCodeThatIsOnlyPending`. `aQueryThatFindsNothingAtTheWatermarkStillAnswers` had used a change of code to stand for a Pending row, and now has such a row.

**Cost.** Members' calls, current queries and current reads of indexes of an application are refused, and can be retried, for the round trip in which its activation commits.
