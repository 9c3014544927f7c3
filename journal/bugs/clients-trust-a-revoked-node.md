# A revoked node could tell clients Committed

Kind: security. State: open for a caller that knows of no other node.

**Found by** a model reviewing the code at a67a63e. The journal admitted it.

**How it showed.** A node's certificate was revoked, and it was started as a cluster of one at a higher term. `tidemark put`,
given all nodes, said Committed of writes that the cluster lacked.

**Cause.** Only peers checked a node's revocation, and clients believe the highest term.

**Fix.** Each greeting lists the revoked serial numbers, and is repeated when they change. The client drops a node that is
listed, with what it said of terms and restores. A revoked node may accuse the rest, so its word counts for nothing against a
node that fewer accuse. A new client sends nothing until a second node has greeted it, all other dials have failed, or a second
has passed.

With `--node`, the command used to dial no other node. It now dials the rest for their greetings alone, as `secondOpinion` lets any Java client do.

That left the client that can reach no other node. The revoked one holds a valid key and says what a sound node would, so only another party can tell.
Since the voters [countersign heads](../receipts.md), a sound node can pass the others' word on. Each such head names the revoked certificates by their hash, and each cosignature has its time.
The client now believes the outcome of a write only if another node has spoken to it in the last minute, or two nodes have signed such a head in that time.

| Way | Outcome |
| --- | --- |
| Wait for a second greeting without a limit | Built. `aClientWritesThoughOnlyOneNodeEverGreetsIt` fails, as the client cannot tell the two cases apart |
| Certificates that last minutes | They need an authority that is always on line, and its key is on no node |
| Send every session each head | Verifying one takes six signatures on the client's loop, in a healthy cluster too |
| A challenge that the node has its peers sign | It needs no clock, but adds a round trip between nodes, and a second kind of signed statement |
| Hold writes until the evidence is there | The first write after a pause would wait for a round trip |
| **Send the write, and check at its answer** | Chosen. The pings and the request for a head go just ahead of the write, and a head is verified only if no other node has answered |
| A head without the list of revocations | Any bank could fetch a fresh head for the revoked node |

**Reads.** They were believed from a lone node, on the ground that the last survivor must serve them. That was a wrong guess, as it refuses a bank after 10 s anyway. The same check now covers every answer to a member or an auditor, and the opening of a feed, but not a node's own status.
Operators and administrators keep what needs no majority. `SchedulingTest.aLoneNodesReadsAndStatusesAreBelievedOnlyIfItIsNotRevoked` covers it. The cost is that a bank's Java client gets no final status from a sole survivor after a minute.

**A failed try.** Commit 442fab44 made the check whatever addresses a client has. `SchedulingTest.aRevokedNodeIsNotBelievedByAClientThatKnowsOfNoOther`, the known issue, then passed, and a cluster of one could confirm no write.
A revocation changes neither the thief's key nor the caller's files. So a caller who hears only that node gets the very bytes that a sound cluster of one sends, and must believe both or neither. Only something that the caller brings can tell: more addresses, or a pinned policy.

**What remains.** A client with fewer than three addresses, which has never met the sound cluster, cannot tell a revoked node from a cluster of one. The client pins no voters, so two stolen keys vouch for each other.
A lone node's refusals are believed. Plain HTTPS and gRPC clients do not check. A receipt under a pinned policy has none of these gaps.

**Test.** `SchedulingTest.aRevokedNodeIsNotBelievedThoughItGreetsFirstAndAccusesTheRest`,
`SessionIT.aSessionIsWelcomedAgainWhenACertificateIsRevoked`, and the end of `ReplacedMachineIT`. The first two were seen to
fail without the fix. `aClientThatKeepsToOneNodeHearsFromAnotherThatItIsRevoked` covers second opinions, and
`aRevokedNodeIsNotBelievedThoughNoOtherAnswers` failed until heads were checked. `AgreedHeadsTest` covers forged heads, and `JavaClientIT` a sound node that is alone in reach.

**Cost.** A client's first call waits for a second node's greeting, 1 s at most. A greeting grows by about 35 bytes for each
revoked certificate. A client that is in use pings its other nodes every 20 s. One whose clock is a minute ahead cannot write while it reaches only one node.
