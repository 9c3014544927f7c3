# A member's query at a pinned version failed after a deployment

Kind: final refusal of a sound read. State: open.

**Who found it.** An independent tester (a model), on a real node of release 0.5.0.

**How it showed.** A bank pinned a version and asked a query. The next version of the application renamed the query's argument, or dropped it. The same request then got `BAD_REQUEST` or `NOT_FOUND`, while an administrator was still answered.

**The cause.** A member's query is first tried at the watermark, [to see whether it still has the right](query-reads-old-or-pending-grants.md). Every error of that try was passed on.

**A failed try.** The first fix passed on only `FORBIDDEN`. Another tester showed within ten minutes that a query which refuses strangers with `NOT_FOUND`, or by throwing, then answered a bank whose right had been withdrawn. So a query that fails at the present for another reason still fails in the past: the node cannot tell that from a refusal.

**A second failed try** (f429a348) let the old code judge on the newest rows, if the active version did not take the call. A third tester had version 2 rename the argument and bar a bank, by a new field or a new table. The bank asked with the old argument at an earlier version, and got its report. The caller chooses the arguments, and old code cannot see a withdrawal that it does not know of.

**Why it is open.** That leak is worse than the refusal, so the try was undone, and the node behaves as release 0.5.0 did. No judge is left: the active code cannot take the call, and the former cannot know the right. Refusing only where the old code skips a field or the tables have changed would still miss a new key in an old table.

**The test.** `ReadsTest.anEarlierVersionsQueryIsAnsweredWhateverADeploymentHasMadeOfIt` is expected to fail. `formerArgumentsDoNotGetPastARightThatOnlyTheActiveVersionKnows` and `anEarlierVersionsQueryGoesByTheRightsThatItsCallerHasNow` guard against both leaks.
