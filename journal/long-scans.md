# Long scans

**Decided:** an audit reads large packed pages, one ahead, from only the undo records that are old enough.
**Still holds:** yes.
**Superseded by:** [cold audits](cold-audits.md), for threads and for long values.

**Problem.** An auditor read 200,000 to 370,000 keys a second, and the goal is a million. The store
alone could read a recent version at over a million, so most of the loss lay elsewhere.

| Cause | How it showed | Change |
| --- | --- | --- |
| A page of 10,000 rows costs a round trip | That allows 156,000 a second over 64 ms, whatever the node does | Pages of 2 MiB, about 70,000 balances, packed by column (c5e4479) |
| Each old scan read all later undo records | Half the speed at 16 million transactions back | [Tiers](history.md#scans-of-old-versions) (50da8e0) |
| The node idled between pages | Its auditor thread was busy for 32 to 72% of the time | It reads a page ahead (eff7fb8) |
| Lists of small objects, walked several times | A quarter of that thread's profile was cache misses | Rows lie in one array, and go straight into the page (eff7fb8) |

## Figures

Through the client: `bench audit --voters 3 --seconds 50 --accounts 1000000 --details-bytes 200`, one run
each on a busy 32-core machine. The mean of three auditors, 0, 20 and 64 ms from their nodes:

| Commit | Keys/s |
| --- | --- |
| 9f201e8, before | 234,000 |
| c5e4479, tiers and packed pages | 443,000 |
| 3da313e, flat chunks and reading ahead, and also [sorted layers](sorted-layers.md) | 456,000 |

The store alone: `bench size --accounts 2000000 --rate 100000 --seconds 150 --memory-mb 2048`, each pair
side by side on that machine. "Old" is 15 million transactions back.

| Seed | Commit | Newest version, keys/s | Old version | One old get, µs |
| --- | --- | --- | --- | --- |
| 11 | 9f201e8 | 1,497,000 | 494,000 | 185 |
| 11 | c5e4479 | 1,448,000 | 749,000 | 586 |
| 12 | 9f201e8 | 1,219,000 | 500,000 | 185 |
| 12 | a5b2ff9 | 587,000 | 365,000 | 760 |

The last row is a loss. After 60 s rather than 150, a5b2ff9 read 803,000 and 914,000 keys/s against
c5e4479's 1,233,000 and 1,200,000, and its profile put most of the difference in RocksDB's merge of
table files. Sorted layers came in between, and so did keeping scans out of the block cache; their
shares were not separated. Nor was the gain from flat chunks and reading ahead.

On seven machines, through 20 minutes of audits at 40,000/s (79690e0, seed 7301, versions up to 30 minutes
old), 922 scans averaged 367,000 keys/s: 276,000 on the leader, 448,000 on a follower beside the auditor,
and 423,000 on one 64 ms away. **The goal is missed,** but distance no longer decides the speed.

Walking the current rows is now over half of a scan's time. Two threads for one scan would go faster,
and were not built: audits are meant to yield, and the leader has no core to spare for them.

## Memory

A node's memory rose by 50 MB every 20 s at 20,000 writes a second, with or without audits, and ended
a 200 s audit at 1.14 times its start. That was the engine's caches filling toward their budget, partly
with blocks that nobody would read again. Long scans now bypass the block cache (0dea80e), and a removed
file's blocks leave it (eab4ab1). Side by side, after two million transactions, the second change held
the cache at 61 MB against 92, though the processes were still the same size.

In the run on seven machines, with an 8 GiB engine, memory went from 8,794 to 9,488 MB over the 20 minutes
of audits: 1.08 times. It rose about as fast in the ten minutes before them, and had not levelled off.
