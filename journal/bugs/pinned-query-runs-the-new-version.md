# A member's query at a pinned version failed after a deployment

Kind: final refusal of a sound read. State: fixed.

**Who found it.** An independent tester (a model), on a real node of release 0.5.0.

**How it showed.** A bank pinned a version and asked a query. The next version of the application renamed the query's argument, or dropped it. The same request then got `BAD_REQUEST` or `NOT_FOUND`, while an administrator was still answered.

**The cause.** A member's query is first tried at the watermark, [to see whether it still has the right](query-reads-old-or-pending-grants.md). Every error of that try was passed on.

**The fix.** `QueryRights` passes on only `FORBIDDEN`, and errors that can be retried. Just ignoring the others would have let a bank whose grant was withdrawn read again once the query was dropped. So if the new code cannot judge, the old code is tried on the newest rows.

**The test.** `ReadsTest.anEarlierVersionsQueryIsAnsweredWhateverADeploymentHasMadeOfIt` and `aDroppedQueryStillGoesByTheRightsThatItsCallerHasNow`.
