# A member's query at a pinned version failed after a deployment

Kind: final refusal of a sound read. State: fixed.

**Who found it.** An independent tester (a model), on a real node of release 0.5.0.

**How it showed.** A bank pinned a version and asked a query. The next version of the application renamed the query's argument, or dropped it. The same request then got `BAD_REQUEST` or `NOT_FOUND`, while an administrator was still answered.

**The cause.** A member's query is first tried at the watermark, [to see whether it still has the right](query-reads-old-or-pending-grants.md). Every error of that try was passed on.

**The fix.** `QueryRights` first asks whether the newest version has the query and takes its arguments. If not, the old code is tried on the newest rows. Either way its errors count.

**A failed try.** The first fix passed on only `FORBIDDEN`. Another tester showed within ten minutes that a query which refuses strangers with `NOT_FOUND`, or by throwing, then answered a bank whose right had been withdrawn. So a query that fails at the present for another reason still fails in the past: the node cannot tell that from a refusal.

**The test.** `ReadsTest.anEarlierVersionsQueryIsAnsweredWhateverADeploymentHasMadeOfIt` and `anEarlierVersionsQueryGoesByTheRightsThatItsCallerHasNow`.
