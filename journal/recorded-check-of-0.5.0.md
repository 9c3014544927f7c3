# The recorded check of 0.5.0

**Decided:** before the release, an independent tester (a model) records what clients send and get back on seven failing nodes, and judges that record against each promise.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Release 0.5.0 adds lists of calls, the gateway, references and a stronger promise about revocations, and it changes the client's routing, the engine and the archive.
[The project's own outside check](independent-check.md) had not judged events, receipts or heads through the gateway. An earlier trial on starved nodes had also shown counters that did not
match. Those were put down to writes that the trial had abandoned, but that was never proved. So this check must account for every write whose outcome was unknown.

## The promises

| Source | Promise | Judged as |
| --- | --- | --- |
| Requirements; guarantees 1, 10 | Committed survives a minority, in one order, and a lost disk catches up first | Every Committed ID is in the final log with its writes. Digests, feeds and backups agree with that log |
| Requirements; 2, 3, 9 | Status moves only forward, and Invalid is gone | No request that began after a final status contradicts it or shows the write. Every handle ends |
| Requirements; 4, 5 | Reads see one version, with the client's own writes | Gets, scans, indexes, history and queries equal the log at their version. A client is told of each write that it lost |
| Requirements; 6 | No majority, no Committed; refused means no effect | By the times of the faults, and by the log |
| 7 | Serializable in ID order; dates never fall | A model runs each request again on the state before it, and must get the same rows and result |
| 8, 12 | A resend takes effect once | Across all interfaces, with look-ups, cancellations and expired IDs |
| 14, 15 | Heads are never contradicted; receipts prove the row | The checker builds the tree from the log, and verifies each path and a majority's signatures |
| Ledger | Money is conserved; events and statements have no gap or repeat | At every version, and along every cursor |
| New: lists | Each call has its own outcome, in order | Each is judged as a write of its own. A list may name one request twice, and is resent whole or in part |
| New: gateway | It answers as the Java client does, and its heads are on disk before it tells of a commit | Writes, lists, reads, events and receipts go through it. Its file of heads is read after each kill |
| New: references | A search finds exactly the payments that the caller may read | Its pages come from different nodes, and must add up to the log's rows |
| New: revocations | Once one is answered, no node shows that caller data | The caller keeps a connection and a feed to every node, one of which may be cut off, paused or restarted |

## Method

Seven unchanged nodes run in three regions, behind proxies that delay, hold and reset their links. Each has 64 MiB for its engine and 20 s of history.
About a hundred clients use HTTPS, unary gRPC, sessions, the Java client and two gateways, with a few keys far busier than the rest.

Up to four faults run at once. Nodes are killed, stopped, paused, starved, cut off, wiped and replaced, and all or most of them are restarted together. Disks are damaged, stalled or set back, clocks are set wrong,
and each gateway is killed about every 20 s. A starved node either runs in short slices, or shares one core with six busy loops. The seed draws the faults, but a run cannot be replayed exactly.

The recorder judges nothing. The checker is in Python, uses no code of Tidemark's, and was extended from an earlier tester's. To add references to its model, the tester read how the ledger stores them.

**The truth is the committed log, and every transaction in it must be traced to one request.** So an abandoned write cannot hide a wrong counter. Each bank's write that has a request ID and an unknown
outcome is also sent again at the end, and its answer must agree with the log.

## Can it fail?

The checker was given 58 spoiled copies of real records, and noticed each under the rule that was expected. Among them are a lost commit, a payment made twice, a refused write that paid,
an Invalid version in a read, two results of a list swapped, a gateway's heads that lag, a search that misses a payment, and a revoked caller's read, feed and write.

## Runs

The nodes and clients shared five cores with other work, so these runs say nothing of speed. Seeds 12, 14 and 2702 had values of up to 1 MiB, trimmed logs, and rows that retired during the run.

| Commit | Seed | Faults | Requests | Transactions | Terms | Invalid IDs | Unknown outcomes settled | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `129ce416` | 11 | 11 | 29,282 | 11,360 | 16 | 9 | 1,948 | 0 |
| `129ce416` | 12 | 31 | 72,400 | 26,845 | 37 | 0 | 3,500 | 0 |
| `129ce416` | 13 | 24 | 54,826 | 20,855 | 28 | 22 | 2,228 | 0 |
| `129ce416` | 14 | 23 | 72,466 | 29,619 | 56 | 176 | 3,547 | 0, after the third correction below |
| `d12eab9c` | 15 | 24 | 64,603 | 28,040 | 41 | 20 | 4,081 | 0 |
| `3f764cca` | 16 | 6 | 41,746 | 13,826 | 41 | 0 | 2,624 | 0 |
| `5998a203` | 2701 | 51 | 141,915 | 73,648 | 35 | 30 | 4,632 | 0 |
| `5998a203` | 2702 | 37 | 104,212 | 50,268 | 33 | 65 | 2,500 | 0 |

The last two ran after the last change to a node or a client, each on eight cores and with only Java's quick compiler.
Seed 2702 had no commit for 62 s, while three voters were out and the majority needed a node that had lost power. By the faults' times that is a documented wait, but the logs had been deleted. Seed 16 was badly starved, and had none for 59 s.

Seeds 11 to 15 together judged 42,087 calls in lists, 14,331 answers through a gateway, 44 files of heads after a kill, 2,069 searches by reference, and 2,103 requests and pages of revoked callers.
On such short processor time, commits stopped for up to 39 s while faults overlapped.

Seed 12 made no Invalid ID at all: the cut ended before the slow nodes had elected anybody. A deposed leader now stays cut off until another leads, and some clients only make Pending writes on it.

The checker was wrong three times, and each time the manual allows what the nodes did. Nobody else has reviewed those corrections.

- `ledger.payment` now finds a payment through a grant on one account, also when no bank is named.
- A backup has the audit trail's rows as they are stored, and the feed has them as JSON. Only their keys and versions are compared.
- A resent call that only reads may run again, and its answer may reach nobody. Such a transaction must now follow an attempt that could have gone unanswered, and have the model's result.

## After the last changes

An independent tester (a model) repeated the check at `36e37747`. The recorder above is lost, so it used [the outside check](independent-check.md) on a demo of seven nodes, with the demo's own 300 writes a second beside it.
That judges guarantees 1 to 10, 12 and 15, a backup's version, and the ledger's rules, over HTTPS, gRPC, the Java client and a gateway that it kills. Nodes and clients shared eight busy cores, with only Java's quick compiler.

| Seed | Seconds | Faults | Requests | Committed IDs | Terms | Invalid IDs | Writes that the gateway answered | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2801 | 330 | A wipe, killed followers, no majority, a region cut off, a damaged state | 102,714 | 11,904 | 16 | 17 | 267 | 0 |
| 2802 | 140 | The leader paused, killed, cut off, and both cut off and paused | 60,672 | 9,900 | 9 | 20 | 291 | 0 |

The faults came one at a time, and so slowly that the first run drew only five of its kinds. Both runs exited with 3, since neither emptied a majority's disks and the second lost no disk.
They are weaker than the runs above: they judge no revocation, stop at a head or signature of a receipt, and had only 29 reads of versions that were later undone.

A trial before them, at `05b34f83` with seed 1, **broke the rule on clear errors four times** in 57,283 requests, and no other rule. Small ledger queries got `PROCEDURE_FAILED` for running past 5 s, on nodes that had had no fault.
The machine then had up to five times as many runnable threads as cores. A query's wait for a processor is not meant to count, and the cause was not found.

## Aimed trials

These ran on one or three nodes, and their rows were compared with what the clients had written.

| Trial | Result |
| --- | --- |
| Restores with a stale, forked or missing archive key | Each was refused, and left the archive as it was. Old nodes stopped though they lacked their heir's key |
| A node returns with the key file from before a rotation | **Found:** it archives new log under the old key, while its peers use the new one. The changelog had said that no node does, and was corrected |
| The archive's writer is paused in a round of chunks; downloads break off; all nodes restart over a hole | The hole is filled, and a restore has every row |
| Every node is lost while one upload of a round hangs | **Found:** a take-over printed that it keeps the last chunk's ID, loaded the state, and only then failed at the hole. Nothing was lost by it. Since `7e024d34` a take-over to the end or to an ID is refused at once |
| Recent files of large values are flipped, cut or removed on every node, under load and with no archive, in 14 rounds | 11 were mended and 3 refused. No wrong row was read. It is not known whether the log had all the rows of those three |
| A backlog of 420,000 payments; the node is stopped, or needed for a majority, while it catches up; all are killed | Receipts verify, resends get their first IDs, and 100,000 balances are right |
| A rolling upgrade from 0.4.0, back and forward again, with wipes and then a take-over | 10,852 transactions, and no wrong row |

## Not checked

- Speed, the time of a large rollback, the design's size, separate machines and a real bucket.
- `recover`, failover to a standby, old images of a majority, notaries, drifting monotonic clocks and changes of applications. No record spans a restore.
- A stop for a commit that a majority lacks never came about. Neither did a hand-over with no other fault near it, in the runs above.
- Lists of over 1,000 calls were sent only in the trial with a backlog.
- The evidence is thinnest for reads of versions that were later undone, of which there were 47.
