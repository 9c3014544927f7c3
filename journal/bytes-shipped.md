# Bytes shipped: small keys, absolute values

**Decided:** a balance lies under a small key of its own, and the log carries its new value.
**Still holds:** yes.
**Superseded by:** [the canonical form](batch-format.md), for the layout of a batch.

One connection carries about 40 MB/s at 64 ms, which is 450 bytes a transaction at 90,000 a second.
Two whole account records are six times that.

## Candidates

`BytesCandidates` (commit 537b949, removed in 1d712e0) ships the two balance changes of 250,000
transfers over 200,000 accounts of 1,333 bytes, and applies them to a follower's engine. One run each,
on a shared machine, with all data cached; CPU includes the compiler's warm-up.

| Candidate | Bytes a transfer | Follower CPU, µs |
| --- | --- | --- |
| Whole records | 2,737 | 34.6 |
| Patches to whole records | 69 | 56.0 |
| **The balance under its own small key** | 83 | 10.6 |

Patches are the smallest and by far the dearest: every follower must read the record before it can
show or store the change, and then writes all of it anyway. On cold data that read goes to the disk.
Absolute values need no read, and replaying them twice does no harm.

Compression is a separate choice, and is used as well. LZ4 on the link halves real batches for 0.75 µs a
transaction; see [fan-out.md](fan-out.md).

## Where the bytes go

600,000 transactions of the reference mix without its rewrites, in batches of 48, before compression:

| Part | Writes a transaction | Key bytes | Value bytes |
| --- | --- | --- | --- |
| Payments, with their messages | 0.81 | 33 | 272 |
| Balances | 2.29 | 51 | 18 |
| Positions | 1.90 | 23 | 15 |
| Request IDs | 1.00 | 25 | 9 |
| Netting shares | 0.41 | 14 | 21 |
| Holds, held amounts and their index | 0.72 | 15 | 7 |

With 24 bytes of old values for history and 31 of tags, lengths and table names, that is 557. Half is
the banks' own text. Table names travel once in each batch, and a write names its table in one byte.

Keys repeat within a batch, positions above all. Back-references would save part of 23 bytes, which
LZ4 finds anyway, so they were not built. Nor are writes encoded on the executors: the sequencer only
learns a counter's value at the last moment, and the rest is a copy either way.
