# A query that only a Pending version had answered members

Kind: security. State: fixed.

**Found by** a model reading the code. It was shown in a test, and not on real nodes.

**How it showed.** While an activation was Pending, a member could run a query that it added. The activation may turn Invalid, so no committed code ever allowed that answer.

**Cause.** A member's query beyond the watermark is also run at the watermark, where only `FORBIDDEN` counts, since rows may not be there yet. A missing query is `NOT_FOUND` there, or `UNAVAILABLE` if its version is listed, or `BAD_REQUEST` if it was no query.

**Fix.** `Reads` first asks both catalogs. If only the Pending one has the query, the member gets `UNAVAILABLE`, as for a grant that is being changed.

**Not taken.** Counting `NOT_FOUND` at the watermark. That would refuse a query for rows that are still Pending.

**Test.** `ReadsTest.aQueryThatIsOnlyPendingAnswersNoMember`, seen to fail without the fix.

**Cost.** Members wait for the activation's commit before a new query answers.
