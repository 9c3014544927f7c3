# An operator's call could read a bank's balances under a freeze that was only Pending

Kind: security. State: fixed.

**Found by** a model testing the clients at eca52f2, as a lead. It was shown on the ledger's model store, and not on real nodes.

**How it showed.** `ledger.balances` and `ledger.placed_holds` answered, though the freeze could still be undone and leave no record.

**Cause.** They looked the freeze up among their data, where grants go through `Reader.rights`. Only a query is also tried at the watermark.

**Fix.** The bank must be frozen in both.

**Test.** `OperatorTest.aFreezeThatIsOnlyPendingShowsAnOperatorNothing`, seen to fail without the fix.

**Cost.** Such a call gets `UNAVAILABLE` until the freeze is Committed.
