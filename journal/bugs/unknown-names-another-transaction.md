# `UNKNOWN` named an ID whose commit did not mean that the write had worked

Kind: wrong answer. State: fixed.

**Found by** the project's outside check, once. It said that a current scan at 6.17568 on a cut-off leader lacked the put 6.17561.

**What had happened.** The scan was right. A cancel of the put's request ID had reached the leader 6 ms before the put, and had got 6.17561. The put was its duplicate.
When the leader gave up, it told both "the write is 6.17561, but this node cannot follow it", and the checker believed that.

**The bug.** The manual told a client that gets `UNKNOWN` to ask for the status of its `txid`. Had that ID committed, the client would have taken a cancelled put for a stored one.
The same held for a declined payment, which also commits, and for a cancel that came too late, which was given the payment's ID.

Looking for other readers of that ID showed a worse case. `cert revoke` takes `UNKNOWN` with an ID to mean that the revocation is in force and that only the archive lacks it.
A leader that was cut off gave the same error for a revocation that was then undone. By the code, the command would then say "it is revoked", and note so in the cluster's folder. That was not run on real nodes.

**Wrong guess.** My first thought was a false alarm, to be answered in the checker alone. It already excused one such case for refusals, which is how the misleading ID had stayed hidden.

**Fix.** A node names an ID in `UNKNOWN` only if its status is the whole answer: the write ran as itself, and was not declined (`Outcome.Applied.isToldByStatus`). That one rule covers the proposer's error and the deadline of a single request.
Every other writer is told to resend, which gives the whole outcome. The server's own writes name no ID.

The checker had a gap of its own. It took a put for part of an undone version even if its reply said that it had met a cancellation. It now asks the same function as for refusals. It still flags the record that showed this bug.

**Tests.** `UnknownOutcomeTest` and `OwnWriteTest`, both seen to fail without the fix.

**Cost.** A declined write without a request ID can no longer be followed after `UNKNOWN`. It changed nothing either way.
