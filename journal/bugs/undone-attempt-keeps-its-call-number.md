# `declined_call` named a call that had been undone

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes with no fault.

**How it showed.** Call 0 attempted a debit, which was declined and undone. Call 1 broke the same bound, and the reply named call 0.

**Cause.** `NumberedCalls` remembers the first call that gave a bound for a key, and undoing an attempt did not take that back.

**Fix.** It does now.

**Test.** `NumberedCallsTest`, which failed without the fix.

**Cost.** None.
