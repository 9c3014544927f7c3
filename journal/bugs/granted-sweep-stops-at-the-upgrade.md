# A sweep that named the ledger's procedure had no rights at all

Kind: other promise. State: fixed.

**Found by** an independent tester (a model), on real nodes. An application's sweep named `ledger.release`, for holds that it controls. After the upgrade from 0.3.0 the money stayed held, despite the banks' grants.

**Cause.** [A sweep now has only its application's rights](sweep-acts-as-the-operator.md), but its request did not say which application that was. The ledger knew one only if a procedure of it stood in between.

**Fix.** The request carries the application's name, and `callingApplication()` gives it to another application's procedure.

**Test.** `GoverningTheLedgerTest.aSweepThatNamesTheLedgersProcedureCallsItAsItsApplication`, seen to fail without the fix.
