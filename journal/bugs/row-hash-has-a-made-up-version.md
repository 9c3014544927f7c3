# A call committed the hash of a version that never existed

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes with no fault.

**How it showed.** A procedure on a busy key returned the `hashCode` of scanned rows. Over a third of its Committed results differed from a query at the version before.

**Cause.** A row that the call just ahead will write has a placeholder as its version. `Row.version` stops the run on meeting it, but the record's generated `hashCode` and `equals` read the field.

**Fix.** Both go through `version()`. The hash is computed as the generated one was.

**Test.** `PredictionsTest.theHashOfARowIsThatOfItsRealVersion`, which failed without the fix.

**Cost.** Such calls go one at a time on a busy key, like those that ask for the version.
