# A new client kept the history of a revoked node, and refused the sound ones

Kind: security. State: fixed.

**Found by** an independent tester (a model), on real nodes at 6c76ee55.

**How it showed.** A revoked machine ran as a cluster of one, and was the first to greet a client that had no heads. The client disbelieved its answers, but refused every sound node as "founded again", and so never heard of the revocation. The command saved that history in its file of heads.

**Cause.** A history was pinned at the first greeting, before anybody had vouched for the node.

**Fix.** A client that began with no history holds its first one on trial, until some node's word counts. In that time `heads()` gives nothing to save, and a node that calls an earlier greeter revoked replaces the history.
Forgetting at every revocation was rejected. A cluster that is founded again may revoke its old nodes, and a client that has seen their commits must still notice the loss.

**The same mistake elsewhere.** A client that had true heads followed a revoked node into a restore that it claimed, and reported a sound commit as lost. A node's answer that leads into another epoch now waits until that node's word counts.
The heads are still shown at once, since nodes that start cold wait only 2 s for them.

**Test.** `SchedulingTest.aNewClientDoesNotKeepTheHistoryOfARevokedNodeThatGreetsFirst` and `aClientFollowsARecoveryOnlyOnTheWordOfANodeThatIsVouchedFor` were seen to fail without the fix.

**Cost.** None.
