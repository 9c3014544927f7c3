# A query at an earlier version showed rows that the rule had since hidden

Kind: security. State: fixed.

**Found by** an independent tester (a model), on real nodes. Version 1's rule let everybody in, and version 2 narrowed it. A get at a version of the first one's time was `FORBIDDEN`, but a query there gave another bank's row.

**Cause.** Such a query runs the code of its time, which filters by the rule that it knows. The node also ran today's code, but heeded only an error, and not an empty answer.

**Options.** Refusing members every query of a former version is simplest, but ends a paged read at each deployment. Running today's code on the old rows would give them another meaning.

**Fix.** If the catalog has changed since, each key that the query reads is held against both rules. The query is refused at a key that the former shows the caller and the present one does not.
A former query that decides by other code than its table's rule still decides alone, unless today's refuses the same call.

The first form let a former rule's `FORBIDDEN` end the query, as a second tester found. That now counts as a key which the rule did not show.
It also left out the rules of indexes, which are now compared too. The record's index and the archive would bypass the check, so such a query gets neither, as on a node that has none. The tests of these two additions were not run without them.

**Cost.** Each such key takes up to two guarded calls. That tester's query of 48,000 rows at a version before a deployment took 1.0 to 2.6 s instead of 0.06 s, on a busy machine.

**Test.** `ReadsTest.anEarlierVersionsQueryShowsNoRowThatTheRuleHasSinceHidden`, seen to fail without the fix.
