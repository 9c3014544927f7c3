# A new client kept the history of a revoked node, and refused the sound ones

Kind: security. State: fixed.

**Found by** an independent tester (a model), on real nodes at 6c76ee55.

**How it showed.** A revoked machine ran as a cluster of one, and was the first to greet a client that had no heads. The client disbelieved its answers, but refused every sound node as "founded again", and so never heard of the revocation. The command saved that history in its file of heads.

**Cause.** A history was pinned at the first greeting, before anybody had vouched for the node.

**Fix.** All that a node says of heads is set aside until its word has counted once on that session. A second opinion's is never taken. The client's own heads are still shown at once, since nodes that start cold wait only 2 s for them.
That also keeps a client with true heads from following a revoked node into a restore that it claims. The incarnation and term of a revoked node are forgotten even if it has gone.

**A failed try.** Commit 407bf6c8 took the heads on trial, and forgot them if their node was later called revoked. Commit ab43e5c9 held back only an answer that led into another epoch. Within half an hour a second tester (a model) found four holes.
The trial missed second opinions, a revoked node of the same history, and one that had gone. Worst, the held message's key was dropped, so after a sound recovery no signed head of that session could be verified. One rule for everything replaced both.

**Test.** In `SchedulingTest`: `aNewClientDoesNotKeepTheHistoryOfARevokedNodeThatGreetsFirst`, `aClientFollowsARecoveryOnlyOnTheWordOfANodeThatIsVouchedFor`, `aRevokedSecondOpinionPinsNoHistory` and `aHeadThatCameBeforeItsNodeWasVouchedForIsKeptOnlyOnceItIs`. Each was seen to fail without its fix.

**Cost.** None.

**A lead that was dismissed,** by reading. A client that is given no cluster ID still takes that of the first node to greet it. But a node refuses to start unless its certificate names the cluster in its settings, so a revoked node that runs this program greets with the true ID.
Only an altered program could send another, which would shut a new client out and give it no false answer. `clusterId` prevents that, and the command line sets it from a cluster's folder.
