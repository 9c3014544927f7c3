# `cert revoke` went to a revoked node, and the bank went on writing

Kind: security. State: fixed.

**Found by** a model testing the clients at f571b86.

**How it showed.** A revoked machine led a cluster of one, at a higher term. `cert revoke --name north` exited with 0 and an ID of that machine. The real cluster still took north's writes.

**Cause.** The [earlier fix](clients-trust-a-revoked-node.md) mended the Java client. `cert`, `replace` and `member` have their own line to the nodes, which asked the leader of the highest term.

**Fix.** They ask no node whose certificate the cluster's folder has revoked. Of the other leaders they ask the one that most nodes follow, which covers a revocation made from another copy of the folder. A tie is waited out; the first version gave it to the higher term, as a reviewer saw.

**Tests.** The two in `NodesTest` of `admin`, seen to fail without the fix.

**Cost.** One more handshake for each order, once the folder has any revocation.

**Not chosen.** Requiring a majority of `cluster.json` to follow the leader would refuse the orders that are needed after `recover`, and while a cluster of one grows.
