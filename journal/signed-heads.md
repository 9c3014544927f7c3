# Signed heads

## The problem

Nodes that come back on old images look, to each other, like nodes after a power cut. Under 0.2.0 they served on. On real nodes, one client
[was told that its Committed write was Invalid](bugs/snapshot-turns-commit-invalid.md), and another [had its ID issued again](bugs/old-images-issue-an-id-again.md).
The earlier proofs that this cannot be noticed assumed that only nodes hold evidence. A client holds some too.

So nodes sign what is Committed, and clients carry that and show it. This page is about the signing and the carrying.
[Consensus](../docs/internals/consensus.md#floors) says what nodes do with a head that they lack.

## Decisions

The rejected options were reasoned about and not built, unless a figure is given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What may stop the cluster? | Only a node's signature. A client's bare word fails its own requests | A bare ID, with which any bank could stop all the others |
| When is a head signed? | After the commit, with the first message that reports it | Before the commit. A signed entry can still be overwritten, and in a prototype heads from a leader's tail stopped 21 of 200 sound seeds |
| What is compared? | The ID and the log's running hash | The ID alone, which a cluster that went back issues again |
| Which key signs? | An Ed25519 key that each process makes, endorsed by its certificate. Every head carries both | Keys that are registered in the log. A cluster that was set back may never have seen the registration |
| Does a head expire? | No, but it ends with a revocation | With its certificate. A commit stays Committed, and a set-back cluster may have an old clock |
| Which heads does a client keep? | Each one, until a node that has found it gives a later one; up to 8 for each history | The highest. A new branch's 4.6 would hide the lost 3.24 |
| Who waits for the check? | The node holds the session's requests, in order | The client, which costs a round trip at each failover |
| Which heads are verified? | Only those that the log lacks | All. A head that the log contains is true whoever signed it |
| Which HTTPS replies have a signed head? | Those to a client that asks, or shows an older one | All, at 1,500 bytes each |

Since [receipts](receipts.md), a node keeps its key across restarts, and the voters' keys are also committed. A floor still goes by the endorsement alone.

## What it costs

Six rounds of 1,000 heads on one thread, in processor time, on a shared and busy machine. The first two rounds warmed up and are left out.

| Step | Cost |
| --- | --- |
| Signing a head | 38 to 49 µs, up to once for each entry on each node |
| Verifying one, which takes three signatures | 555 to 670 µs |
| A signed note | 1,114 bytes, of which over 800 are the key's line. A session is sent that line only when it changes |

An identity may have 50 heads verified a second, which is about 3% of a core. Its true heads still pass beyond that rate, because they need no verifying.
The cost to a cluster's throughput was not measured.

## Why a sound cluster does not stop

| A client shows | Why nothing stops | Test |
| --- | --- | --- |
| A true head, to a follower that lags | A majority has it, and the request waits for the follower | `ShownHeadsTest` |
| An old head | The log contains it. If that part is trimmed, the hashes that the node has kept are compared | `SetBackClusterIT`, `TimelineTest` |
| A head that a bank or another authority signed | It counts as unsigned | `HeadsIT` |
| A revoked node's head | It is ignored | `HeadsIT` |
| A rehearsal's head, to production | It is of another history | `RestoredHeadsIT` |
| Production's later head, to a restored cluster | It is past the cut, and gets `LOST` | `RestoredHeadsIT` |
| A head that `recover` gave up | It is from before the break, and gets `LOST` | `SetBackClusterIT` |

## What is left

- Copies of the nodes' machines have real keys and the real history. If they commit, their heads stop the original, which cannot tell that from having been set back itself.
- The holder's write comes back by itself only if a head arrives before the first election. A running Java client dials again within a second, which is in time. A command that is run later finds a fork.
- A node compares one old head at a time with its log on disk, for all identities together. One that finds no turn within 2 s is [refused for now](bugs/unread-head-is-passed.md).

## Looked at again for 0.4.0

Two gaps were closed: [a fork within one term, once the log there is trimmed](bugs/trimmed-log-hides-a-fork.md), and [the last 100 ms](bugs/last-commits-have-no-signed-head.md), in which 0.3.0 had signed nothing yet.

**Copies of the machines.** In one run the copies are a rehearsal. In another the cluster has moved to them, and the originals were started by mistake. Each side has the same disks and messages in both, and each has told clients Committed.
The originals must stop in the second run, so they do in the first. A signing key that is tied to its machine shows only that the head came from other machines, which is so in both.
`ShownHeadsTest.aClusterThatWentBackAndHasTheSameInputsMustStop` makes that exact. It has the seed and the steps of the known issue, so each node gets the same messages, clock readings and random numbers. There the other world is the cluster's own lost past, and the cluster must stop.
No program passes both tests. Whatever spares the originals would give up a Committed write without an operator's word, which `recover --give-up` already takes.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [security.md](../docs/security.md), "Rotating and revoking":

- The Java client and the command line believe a node only if another node has spoken to them in the last minute, or it shows a head of that minute which another node has signed. A cluster with one voter is exempt once a second node has vouched for that, or if the cluster's folder or `oneVoter()` says so. A lone node's own status and its refusals are still believed, and by operators and administrators all that needs no majority.
- A signed [head](../docs/api.md#heads) that the cluster lacks stops it, so only a node can make one. Each node makes a key for each of its certificates, keeps it only in memory, and endorses it with that certificate. The head [carries both](../docs/internals/formats.md#signed-heads), so a cluster that was set back to before that key was made can still check it against the authority.
- A head stays valid after that certificate has expired, but not after it was revoked. The heads in [backups, exports and the archive](../docs/backup.md#signatures) have rules of their own.
- A head of another history stops nothing. A restore makes another history, so a rehearsal cannot stop production.
- A node verifies only heads that its log lacks, and [only so many](../docs/limits.md#sharing-a-node) for each identity.

From [api.md](../docs/api.md), "Heads":

- A request runs only once the node has found your heads in its committed log. The exceptions are the node's status and the calls by which an administrator changes the cluster, and they never replace a head that is lost.
- A request whose head is in one of these states:
- *Is ahead of this node:* Waits up to 2 s, and is then `UNAVAILABLE`. Ask another node.
- *Is old, and the node cannot read its log there within 2 s:* Is `UNAVAILABLE`. Try again, or ask another node.
- *Is older than this node's copy of the state:* Waits up to 1 s while the node asks its peers. It runs if none of them can tell.
- On a stream that was opened with a head, each page of the feed has a later unsigned one, and each batch of events ends with a heartbeat that has one. Over gRPC every page has it. If the head shown is signed, and always over gRPC, the page or heartbeat also has a `signed_head`, unless the stream's last one reaches as far.
