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
| `Archiver`'s chunks | 4 at once | 8 MiB each, which stay packed |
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

### Still open

| Where | Why it may matter |
| --- | --- |
| `LoggedEvent` makes up to 256 events ahead | Their rows lie in one span, but the application chooses an event's size |
| `ReadWriteSet` fetches 64 deferred keys at once | Up to 64 MiB, which is a transaction's limit, on each executor |
| One transaction's postings | An indexer may post any number for a row, and a run ends only between transactions |
| The record's unfinished files | About 30 MB each until a flush, whatever the heap |
| Each feed with `from_archive` has a cache of its own | 64 MiB each. Only those who read everything may open one |
| `AuditTrail` keeps 256 acts of each identity | An act's size was not checked |

No test yet takes a history of the largest transactions through every path under a small heap.
