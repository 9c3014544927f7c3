# A notice for a reader without a token deadlocked the client port

Kind: crash or hang. State: fixed.

**Found by** an independent tester (a model), on real nodes. A bank's writers had tokens, and one reader had none. After a change of leader the node answered no bank any more, while `/readyz` stayed 200.

**Cause.** The fix that [never drops a token's notice](pool-misses-own-write.md) made a request's scopes a supplier, which locks the identity's pool. A reader called it while it held a scope's lock, and a writer takes the two in the other order. No release had this.

**Fix.** A read asks for its scopes once, before it takes any lock.

**Test.** `PendingWritesTest.aNoticeIsGivenWithoutWaitingForThePool` checks the order itself, and so needs no race. It was seen to fail without the fix.
