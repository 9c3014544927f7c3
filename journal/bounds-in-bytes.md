# Bounds in bytes

**Decided:** A step, queue or cache that holds things whose size a user chooses is bounded by their bytes.
**Still holds:** Yes.

## The problem

A new replica [ran out of heap](bugs/index-rebuild-fills-the-heap.md) in a step that was bounded by a count of transactions. One transaction may have one row of 60 bytes, or 50,000 rows, or 8 MiB.

## The search

The main code of `store`, `replica`, `server`, `consensus` and `log` was searched for constants that are counts, and for caches and queues with a fixed number of places. That gave about 200. Those whose things a user can make large were then read. A loop with no named bound would have escaped this search.

### Mended

| Where | Was bounded by | Now also by |
| --- | --- | --- |
| The index's rebuild from the record's files | 32,768 transactions | 32 MiB of rows, and a full run is written out after any transaction |
| The index's open run | 480,000 postings, whose keys have up to 255 bytes | 24 MiB of keys, and a share of the heap |
| A statement's slice of the archive | 4,096 transactions within one chunk. A chunk has 8 MiB when packed, and any size when unpacked | 4 MiB, unpacked |
| `CommitQueue`, and the window in a heap under 448 MB | Bytes, but too many for such a heap | A smaller share of the heap |

### Read, and found bounded in bytes

| Where | Count | Bytes |
| --- | --- | --- |
| `AppendedRows`, for the tree, the index and `AppendsChunk` | 262,144 or a million transactions | 8 to 32 MiB |
| Reads of the node's log and of the archive's chunks | | The caller's bound, counted unpacked |
| `Archiver`'s chunks | Up to 4 at once, by the heap; [more for a distant bucket](distant-buckets.md) | 8 MiB each, which stay packed |
| The archive's caches of chunks and of ranges | | 64 and 32 MiB |
| A state copy | 24 chunks in flight | 1 MiB each |
| `CommittedTail`, `ReplayedSpans` | 16 and 64 spans | 32 and 8 MiB |
| A page of a feed or a receipt | 256 rows of a receipt | 1 MiB; 512 KiB |
| `Sweeper`, `IndexBuild` | 500 rows | A page's bytes |
| `Summariser` | 4,096 rows | 4 MiB |
| `Priors` | 4,096 reads | 4 MiB |
| `PastSlices` | 131,072 rows | A weight in bytes |
| `PagePrefetch` | 8 to 48 pages | 2 MiB each, and their number follows the heap |
| `MemoryReads` | 24 keys | 8 KiB |
| `SettingsCache` | 4,096 keys | Values of at most 1 KiB |

Counts of keys alone, as in `ForgottenPayments` and `Contention`, are bounded by the 1 KiB of a key.

### Mended later

| Where | What could grow | Now |
| --- | --- | --- |
| `LoggedEvent` | We suspected the 256 events that are made ahead, but that call also ends after 2 ms. The real gap was that each event's JSON stayed as long as its span, which is weighed by its rows | An event of over 1 KiB and four times its row is made anew for each reader |
| `ReadWriteSet`'s deferred keys | 64 values at once, so a run could hold twice its limit of 64 MiB | It fetches no more than could fit, and so passes the limit by one value |
| One transaction's postings | 100,000 for each of 50,000 rows | 48 MiB. Beyond that the index closes, and queries read the rows. A run's format cannot end inside a transaction |
| The record's unfinished files | About 30 MB each until a flush | Their indexes count towards the next flush, at a 64th of the heap |
| Feeds with `from_archive` | A cache of 64 MiB each | They share the node's one cache, where each finds only what it has fetched itself |

## The largest transactions under a small heap

`LargestTransactionsIT` takes 72 transactions of nearly 8 MiB through a state copy, a rebuild of the index, receipts, a replay from the archive, retirement, a feed, events and a restore, with 512 MiB of heap.

It first ran with 340 MiB, which is a third of a 1 GiB machine. Without an archive that passed. With one, a node died at the 19th transaction. The table above had called the archiver's four chunks bounded, and they were: but each may pass its 8 MiB by a whole entry, and exists three or four times while it is encoded, encrypted and read back. That was 150 MiB of the dump. Their number now follows the heap.

The node then died at the 55th, with no culprit: the window had 95 MiB, and a dozen readers each held one or two batches. A heap of 40 such transactions is too small for that many stages, so the manual states 512 MiB.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [limits.md](../docs/limits.md), "Requests, the store and replication":

| What | Limit |
| --- | --- |
| Earlier terms whose commits a Java client remembers, so that it never calls them Invalid | The last 64 in which it saw one |
| An act's details in the [audit trail](../docs/audit-trail.md); one identity's uncommitted acts on a node | Cut to 4 KiB; 256 |
| One run of a procedure | 5 s, not counting a pause of its node, or up to 245 s that a query waits for a processor. It is then refused and [interrupted](../docs/transactions.md#procedures), and is stopped after 50 s |
| Pages of auditors' long scans that a node has read ahead | 8 to 48 by the size of its heap, for 30 s |
| The jars of one version of an application, in the state | 48 MiB, in pieces of 256 KiB. Pieces of an unfinished upload are deleted by the first deployment a day later |
| The window | 500,000 versions, and a third of the heap up to 1 GiB (a fifth of one under 1.5 GiB, and a tenth under 448 MiB). When full, writes are refused and reads go on |
| The record's tree in memory | 16 to 64 tiles of 8,192 rows, at 0.65 MB each. When all are full, hashing waits, and commits go on |
| A page of a receipt | 256 rows, and it ends after 512 KiB of them. A request names up to 16 notaries, and an identity may have 1,024 open on a node |
| Heads that are being countersigned | The last 64, each with up to 1,024 notaries' lines; 2,048 waiting messages |
| Cached heads of queues | 1,024 of 16 KiB |
| Drained and not yet flushed | Two buffers, each of 64 layers, 10 s, and [up to 512 MiB](../docs/internals/storage.md#memory). When both are full, the drain waits |
| Log kept for followers and feeds | 32 GiB (`log_disk`), and no more than is free. More is kept for a replica that is copying the state, until 10 min of silence |
| One log entry | Sealed at 256 KiB; never over 64 MiB |
| One proposal | Sent at 256 writes or 128 KiB, or when no more writes wait. While writes stream in, they are as far apart as the leader's entries, from 0.25 to 1.5 ms |
| A proposal or answer that travels uncompressed | Two packets, and between regions at most 8 KiB |
| One batch of an executor | 64 writes. It is taken back from a run that lasts over 2 ms. An identity can exceed its credit and its awaited results by one batch for each executor that computes |
| Sent to one follower and not yet on its disk | 32 MiB |
| Committed log cached in memory | 64 MiB, and a 32nd of the heap |
| Waits for IDs on one node | 500,000 |
| Signatures of shown heads that are remembered as checked | 256 |
| Heads that wait for a node to catch up | 4,096, for 2 s each |
| Old heads that a node checks for its peers. An asker waits 1 s for the answer | 512 |
| [Floors](../docs/internals/consensus.md#floors) that a node keeps | 64. Beyond that it keeps the first, the last and any that shows a fork |
| Client tokens of one identity with Pending writes, on one node | 255, and those whose first write is under way. Further tokens are answered once their writes are final |
| Client tokens of all identities that only have unacknowledged [notices](../docs/api.md#reads), on one node | 65,536. No notice is ever dropped, so further ones count towards their identity's 255 |
| Queued on one peer connection | 1 to 32 MiB, by its lane |
| Read from one peer connection in a step | 256 KiB. It is not read while its message waits behind 8 MiB of others to be expanded |
| Checkpoints that a node gives while it commits | 320 MiB/s |
