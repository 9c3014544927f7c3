# The banks did not get the message of a sweep's netting

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes. The message was only in a share under the node's name.

**Cause.** An operator's message stays with the operator, and `Settlement.net` told one by the caller's role. That was the one place left which took [a sweep for an operator](sweep-acts-as-the-operator.md) when it writes.

**Fix.** It asks `Access.actsForNetwork`, as the other rules do.

**Test.** `GoverningTheLedgerTest.everyPartyGetsTheMessageOfASweepsNetting`, seen to fail without the fix.
