# Receipts

**Decided:** every replica hashes the committed record into one RFC 9162 tree. The voters countersign the leader's head, and the state keeps about two hashes for every 8,192 rows. A proof makes the rest again from the rows.
**Still holds:** yes.

## The problem

A bank could prove nothing. Its evidence of a payment was a reply over TLS, which it could not show to anybody else. A payment was changed from 2,500 to 7,500 in a backup, with no key, and the restore and the full audit passed.
CCF has receipts, but its commits wait for a signature, and one node signs. We wanted a majority's signature, no added wait, and under 1 µs for each transaction on each replica.

## Choices

The rejected options were reasoned about and not built, unless a figure is given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is a leaf? | A row of a record table, with a salt | A transaction. Its writes hold both banks' balances, and do not outlive the log |
| Where does the salt come from? | The row's term and place, encrypted with one replicated secret | The leaf's index, which is used again after a restore, so each break would need a new secret. A hash of the earlier rows, which needs no secret, but can be guessed in a young cluster |
| Who names the head to sign? | The leader, outside the log | Each node for its own clients. That needs no leader, but two notaries would never sign the same head |
| Where are old hashes kept? | In the state, a few for each stretch of rows | Files on each node, which checkpoints, backups, restores and repairs would each have had to learn about. Every leaf would take 133 GB a day at 40,000 transactions a second, and one hash for 256 leaves 650 MB. A stretch's row has about 120 bytes, which comes to 60 MB a day |
| When does the tree begin? | At the first request, 65,536 transactions or the first seal, but from the first transaction on | At the founding. Every small cluster would then commit writes that nobody asked for, and a restored state would at once differ from its backup |
| How are rows of 0.2.0 proved? | On request, by committing a copy and proving that | A second tree over all older history. Every voter would read years of the archive, and it fails where the retention has deleted any. The price is that such a row is protected only from the day on which somebody asks for it |
| How does a bank learn new keys? | Each head names its signers by a hash, and the state keeps one head that the old majority signed | A record row for each change, which needs an inclusion proof as well. Pinning the authority, whose key could then sign as a majority |
| How many keys has a node? | One, for C2SP's log signature and its cosignature, whose messages begin differently | Two, as C2SP's roles suggest. They would lie in the same file |
| Whose signatures does a receipt carry? | Those of all voters that answer within 250 ms of the majority | The first majority's. One replaced machine would then void half of all new receipts under a pinned policy |

The leader stores only hashes that a majority has signed. Otherwise one flipped bit in its memory would enter the tree for good, as every node starts from the stored hashes.
A period retires only once its hashes are stored. So if no majority agrees, disks fill, and the alternative was a tree that can never be continued.

## What it costs

SHA-256 itself takes about 0.42 µs for a transaction's 1.2 rows of 300 bytes and their inner nodes, on an EPYC with SHA instructions. That is the roofline. I had expected 0.7 µs in all, from a loop over warm data, and the first real nodes took 1.8.

These are single runs of `bench steady --voters 3 --rate 20000` on ten quiet cores, with a profiler attached. Each row adds to the one before.

| Version | The thread `tree`, µs a transaction |
| --- | --- |
| As first built: a leaf was the salt and the row's hash, with five heads a second | 1.7 to 1.8 |
| One digest for each row, and three heads a second. They were not timed apart | 1.5 |
| The record's index and the tree share one pass over each batch, and the tree steps every 150 ms and not 100 | 1.2 |

Reading the rows from the record's files was not tried: it takes about as long as the pass that it would save.

That last version was timed in turn against the same build with the thread idle, with seven nodes at 40,000 a second on a quiet 32-core virtual machine, for 15 s after 35 s of warm-up.

| | Without the tree | With it |
| --- | --- | --- |
| `tree` on the leader, µs | 0 | 1.14, 1.07, 1.03 |
| `tree` on the busiest follower, µs | 0 | 1.08, 1.00, 1.02 |
| `indexer` on that follower, µs | 1.53, 1.44, 1.31 | 1.37, 1.26, 1.29 |
| All of that follower, µs | 38.0, 34.0, 34.1 | 40.7, 35.2, 36.6 |
| Excess at p50, ms | 5.9, 4.8, 5.0 | 5.6, 5.1, 5.1 |
| Excess at p99, ms | 12.2, 9.8, 10.7 | 12.3, 11.4, 10.7 |

So the wait is the same within the noise, and the thread just misses its 1 µs.

On a demo of three nodes at 10,000 a second, 30 receipts came 410 ms after their commits in the median, and 670 ms at most. Asked for again once their hashes had left memory, they took 16 ms, and 57 at most. Each had about 1.9 KB.

## What went wrong

- **The tree could stop for good.** A node holds a bounded number of leaves that are not stored yet. The leader, a little past that bound, asked for a size that no follower would reach, so nothing was signed, and so nothing stored. Two of the simulator's first 150 seeds found it. The leader now asks for half the bound at most.
- **Followers could not begin the tree.** I had assumed that any node can submit the server's own code as a transaction, and only the leader can. The simulator missed it, since it asked every node for receipts, the leader too. It now asks one node alone.
- **A restore stated no cut.** A restored history's epoch has the term 0, which I had taken to mean that there was no break. The simulator checked only the cuts that were stated.
- **[The notary forgot an epoch](bugs/notary-forgets-an-epoch.md)** once it had accepted a break.

The planted bug `sign-when-applied` feeds the tree from applied entries, and `tree-repeats-stored-rows` resumes it wrongly inside a transaction. The simulator catches each within three seeds. The outside check caught the first on real nodes, in one run of 30 s.

## What is left

- Banks do not sign requests, so a receipt does not prove who ordered a payment. Declines and balances have none.
- The heads are signed with Ed25519 alone, and with nothing that a quantum computer could not forge.
- `sys.tree` never shrinks. It grows by about 22 GB a year at 40,000 transactions a second.
- A notary that was away for longer than the archive's retention cannot be given its consistency proof, and must begin again.
- A request for an old receipt reads its whole stretch, and nothing is cached between requests.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [runbooks.md](../docs/runbooks.md), "Records differ":

- A node whose hash of the record differs from a head hashes its rows again, which cures a fault of its memory.

From [receipts.md](../docs/receipts.md), "Old payments":

- Rows from [before there were receipts](../docs/upgrading.md#from-release-020) were never signed. When you ask for one, the cluster commits a copy of it to `sys.restated`, and proves that copy. Such a receipt shows only what the cluster held on that day, and `verify` says so. Rows of 0.1.0 are found by a search. So are those that were put before their table changed from `APPEND` to `RECORD`. One request searches five million rows. For rows of 0.1.0, you must then narrow it with `--under PAYER/PAYEE/`. Any other search gives `UNAVAILABLE`, and that node goes on with it at your next try.
- For an old receipt, the node reads the row again with up to 8,191 of its neighbours, and refuses if any of them is not what was once signed. Line endings and a byte-order mark make no difference to a receipt or a policy.

From [receipts.md](../docs/receipts.md), "When the keys change":

- A change of members waits for those signatures, and a voter that runs signs its own removal.

From [architecture.md](../docs/internals/architecture.md), "The path of a receipt":

| | Thread | Class | What happens |
| --- | --- | --- | --- |
| 1 | `tree` | `TreeFeeder`, `GrowingTree` | Every 150 ms, each node hashes the record rows that are Committed and on its own disk into a Merkle tree |
| 2 | `tree` | `Countersigning` | About three times a second, the leader signs a head with its tree's root, and sends it to all. Each node that has come to the same root signs it too, and sends that to all |
| 3 | `tree` | `TreeWrites` | For each *stretch* of up to 8,192 signed rows, the leader commits the few hashes that other rows' proofs need. It also commits each change of the voters' keys. No row retires before its stretch is stored |
| 4 | `auditor` or `archive-reader` | `ReceiptIssuer`, `TreeReader` | The node reads the transaction's rows, and keeps those that the caller may read. If their hashes have left memory, it hashes their stretch again |

A cluster in which nobody asks for a receipt begins its tree only at 65,536 transactions or its first seal, and then hashes the rows that it already has.
