# A node that had lost its state no longer knew who was revoked

Kind: security. State: fixed.

**Found by** the model that let such a node [keep its vote](shared-damage-empties-every-node.md), reading its own change. No release has the
bug.

**Cause.** Revocations are rows of the state. Such a node is confirmed, so it gave its status to a revoked certificate, and as a leader
would have changed the members for one.

**Fix.** Each node copies the revoked keys to a file of their own within 2 s. A leader that is not yet serving answers a change of members
with `UNAVAILABLE`, since it cannot know of later revocations; the commands ask again.

**Test.** `DamagedStateIT.aNodeWithoutAStateStillKnowsWhoIsRevoked`, which fails if the file is not read. The leader's refusal has no test
of its own.

**Cost.** The new file `revoked`.

**What is left.** Until it has a state again, the node does not learn of new revocations, so those certificates can still read its status.
