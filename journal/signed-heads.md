# Signed heads

## The problem

Nodes that come back on old images look, to each other, like nodes after a power cut. Under 0.2.0 they served on. On real nodes, one client
[was told that its Committed write was Invalid](bugs/snapshot-turns-commit-invalid.md), and another [had its ID issued again](bugs/old-images-issue-an-id-again.md).
The earlier proofs that this cannot be noticed assumed that only nodes hold evidence. A client holds some too.

So nodes sign what is Committed, and clients carry that and show it. This page is about the signing and the carrying.
[Consensus](../docs/consensus.md#floors) says what nodes do with a head that they lack.

## Decisions

The rejected options were reasoned about and not built, unless a figure is given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What may stop the cluster? | Only a node's signature. A client's bare word fails its own requests | A bare ID, with which any bank could stop all the others |
| When is a head signed? | After the commit, once it is on the signer's disk, every 100 ms | Before the commit. A signed entry can still be overwritten, and in a prototype heads from a leader's tail stopped 21 of 200 sound seeds |
| What covers the last 100 ms? | An unsigned head on each reply | Holding replies for a signature, which adds 50 ms on average |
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
| Signing a head | 38 to 49 µs, ten times a second on each node |
| Verifying one, which takes three signatures | 555 to 670 µs |
| A signed note | 1,114 bytes, of which over 800 are the key's line. A session is sent that line only when it changes |

An identity may have 50 heads verified a second, which is about 3% of a core. Its true heads still pass beyond that rate, because they need no verifying.
The cost to a cluster's throughput was not measured.

## Why a sound cluster does not stop

| A client shows | Why nothing stops | Test |
| --- | --- | --- |
| A true head, to a follower that lags | A majority has it, and the request waits for the follower | `ShownHeadsTest` |
| An old head | The log contains it. If that part is trimmed, its term's hash is compared | `SetBackClusterIT`, `TimelineTest` |
| A head that a bank or another authority signed | It counts as unsigned | `HeadsIT` |
| A revoked node's head | It is ignored | `HeadsIT` |
| A rehearsal's head, to production | It is of another history | `RestoredHeadsIT` |
| Production's later head, to a restored cluster | It is past the cut, and gets `LOST` | `RestoredHeadsIT` |
| A head that `recover` gave up | It is from before the break, and gets `LOST` | `SetBackClusterIT` |

## What is left

- Copies of the nodes' machines have real keys and the real history. If they commit, their heads stop the original, which cannot tell that from having been set back itself.
- A write of the last 100 ms may have only an unsigned head. Its client is refused, but the cluster serves the others.
- The holder's write comes back by itself only if a head arrives before the first election. A running Java client dials again within a second, which is in time. A command that is run later finds a fork.
- A node compares one old head at a time with its log on disk, for all identities together. One that finds no turn within 2 s is [refused for now](bugs/unread-head-is-passed.md).

## Looked at again for 0.4.0

**A fork within one term, once the log there is trimmed.** It now takes a majority that is resumed together with its memory, since a leader that is resumed alone [notices](bugs/resumed-snapshot-votes.md) or steps down.
Take two histories that differ only in one trimmed entry, whose rows have since been overwritten. A head of that entry is true in one and false in the other. The later running hashes differ, but cannot be checked against the head without the entries between.
So a complete cure needs something for every entry that any node may have signed, for ever. That is possible, at about 1.4 GB a day for 2,000 entries a second, but then no disk stays flat. It was not built.
Two partial cures are left to try. A node could keep one running hash each second, at 1.4 MB a day, if each head carried the last such mark. And the trimmed entry could be read from the archive, if there is one.

The other way out is to pass no such head, which was tried at 5faa5be8. `ReissuedIdsTest.aForkWithinATermIsSeenThoughTheLogIsTrimmed`, the known issue, then passed, and 10 of 40 sound seeds told a client of a loss that had not happened.

**The last 100 ms.** A true unsigned head of a lost commit has the same bytes as one that a bank has made up, so it cannot stop the cluster. Its own client does notice the loss, and one that needs more awaits `signedHeadAsync`.
A keyed hash on each head would tell the two apart for the node that made it. That changes every client's heads, and has not been tried.

**Copies of the machines.** In one run the copies are a rehearsal. In another the cluster has moved to them, and the originals were started by mistake. Each side has the same disks and messages in both, and each has told clients Committed.
The originals must stop in the second run, so they do in the first. A signing key that is tied to its machine shows only that the head came from other machines, which is so in both.
