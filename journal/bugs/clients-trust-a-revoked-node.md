# A revoked node could tell clients Committed

Kind: security. State: partly fixed.

**Found by** a model reviewing the code at a67a63e. The journal admitted it.

**How it showed.** A node's certificate was revoked, and it was started as a cluster of one at a higher term. `tidemark put`,
given all nodes, said Committed of writes that the cluster lacked.

**Cause.** Only peers checked a node's revocation, and clients believe the highest term.

**Fix.** Each greeting lists the revoked serial numbers, and is repeated when they change. The client drops a node that is
listed, with what it said of terms and restores. A revoked node may accuse the rest, so its word counts for nothing against a
node that fewer accuse. A new client sends nothing until a second node has greeted it, all other dials have failed, or a second
has passed.

What remains: a client that reaches only the revoked node, as with `--node`, believes it unless it lists itself. Nobody else
could tell it. Plain HTTPS and gRPC clients do not check.

**Test.** `SchedulingTest.aRevokedNodeIsNotBelievedThoughItGreetsFirstAndAccusesTheRest`,
`SessionIT.aSessionIsWelcomedAgainWhenACertificateIsRevoked`, and the end of `ReplacedMachineIT`. The first two were seen to
fail without the fix.

**Cost.** A client's first call waits for a second node's greeting, 1 s at most. A greeting grows by about 35 bytes for each
revoked certificate.
