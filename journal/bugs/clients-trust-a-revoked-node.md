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

With `--node`, the command used to dial no other node. It now dials the rest for their greetings alone, as `secondOpinion` lets any Java client do.

**What remains.** A client that can reach no other node believes the revoked one, unless that lists itself. Plain HTTPS and gRPC clients do not check.
The node holds a valid key and says what a sound node would, so only another party can tell. Waiting for a second greeting without a limit was tried: the
known issue's test then passes, and `aClientWritesThoughOnlyOneNodeEverGreetsIt` fails. The client cannot tell those two runs apart, so it would stop
whenever only one node is in its reach, as for the last survivor. It would still not help a client that is given one address. Certificates that
last only minutes would bound the harm, but need an authority that is always on line, and its key is on no node.

**Test.** `SchedulingTest.aRevokedNodeIsNotBelievedThoughItGreetsFirstAndAccusesTheRest`,
`SessionIT.aSessionIsWelcomedAgainWhenACertificateIsRevoked`, and the end of `ReplacedMachineIT`. The first two were seen to
fail without the fix. `aClientThatKeepsToOneNodeHearsFromAnotherThatItIsRevoked` covers second opinions, and
`aRevokedNodeIsNotBelievedThoughNoOtherAnswers` is a known issue.

**Cost.** A client's first call waits for a second node's greeting, 1 s at most. A greeting grows by about 35 bytes for each
revoked certificate.
