# What other traffic costs

**Decided:** an application in a jar and `bulk` get no work of their own, since their time is that of the common path. `kv` needs a stored format that writes a large value once.
**Still holds:** yes.
**Superseded by:** [files of values](value-files.md), for `kv`.

Unless it says otherwise, a figure is from one node and its driver on four cores of a busy machine, sampled with async-profiler. Shares from such runs are good, and their microseconds are about twice too high.
[Feeds](late-feeds.md) and [lossy links](lossy-links.md) have pages of their own.

## An application in a jar, and `bulk`

The guess was that guards, brakes and JSON would show. They do not. The example's procedures are 23% of the executors' time, its rows' JSON 4%, and no brake or guard reached 1%.
The rest was counters, request IDs and the proposer, as for the ledger. `bulk` has the same profile, with its executors full.

## The archive

| `bench kv --full` at 6,000 a second | 0.4.0 | Now |
| --- | --- | --- |
| The `archive` threads, µs a call | 30.4 | 33.7 |
| Their share of the node | 11.2% | 11.1% |

**It has not become slower,** and the code that moves its bytes is as it was. The writer takes about 15 ns for each byte of the log, of which copies of the state are two fifths.

| Part of the writer's time | Share |
| --- | --- |
| Writing both copies to the folder | 21% |
| Reading the log, which is mostly unpacking entries to check and date them | 16% |
| Reading the first copy back, and decrypting it | 12% |
| SHA-256, for signatures and the names of pieces | 11% |
| Encrypting | 7% |
| Reading the twin back | 7% |
| Checking the state's files | 6% |

So **the twins cost about a sixth** of the writer's time, or 0.6 µs for a payment. A node that only checks chunks took 0.7 µs on the rig. The archive's threads now count as background work.

`DamagedRecordIT` twice timed out waiting for a copy of the state. This cause is from reading, and was not reproduced. The log toward the next copy is counted from when the last was *published*.
On a slow machine the first copy can begin early among the test's 280 writes, and end after the last. The test must then write 256 MiB more, one write at each poll.

## `bench kv`: the disk ends it

Seven nodes share one disk, on a quiet 32-core machine. These are single runs in turn, offered 36,000 a second on 400,000 accounts.

| | Committed a second | The disk's use; MB a second read and written | A follower, µs |
| --- | --- | --- | --- |
| As it is | 13,700, far behind, and at times with no leader | 95%; 600 and 640 | 350, in that overload |
| Large values left out of the history, which gives wrong answers | 39,100, catching up | 94%; 620 and 940 | 91 |

Earlier runs that were offered less held about 20,000. With each value on the disk once less, the same disk carries nearly twice that.

| For one call, on each node | Written, KB | Read back, KB |
| --- | --- | --- |
| The log, packed | 2.0 | |
| The file of values | About 2.4 | The same |
| The history, when the value is replaced | 2.7 | The same |

**The disk read as much as it wrote,** and the two together never passed 1.6 GB a second. Each new file is [read back](checked-files.md).

| Option | Gain, by that table | Verdict |
| --- | --- | --- |
| Zstandard for history and values, in place of LZ4 | 1.25 times. The benchmark's text has 64 letters | Not built. It costs over 10 µs a call on every node, and slows cold reads |
| No reading back | 1.7 times | No. It is what finds a disk that stores wrongly |
| RocksDB's snapshots as the history of large values | 1.8 times | No. A restart would lose that history |
| **Write each version once, under its key and sequence number,** and let the history point to it | 1.8 times, which the knock-out bears out | The next step. It is a new format for reads, scans, digests, backups and reclaiming |
| Leave values in the log as well | 3 to 6 times | It ties the log's retention to the state's, and the processors would end it first: 91 µs on seven nodes allows about 43,000 |

On machines with a disk each, the limit is elsewhere: the leader's `core` took 23 µs a call, and its reruns 19.

## `--vary` and `contended`

Two seeds were run on the rig, and both were limited first by [lost packets](lossy-links.md). Next come the follower's cores during a pulse: 54,000 a second in pulses of 1.84, at 55 µs, need 4.5 of its 5.
No one part stands out. For seed 165803947 the follower's µs were executors 15, the client port 10, `core` 9, flushes 8, the drain 4 and readers 1.5.

| Change | Samples before and after, in one pair at 9,000 a second with many revisions and statements | µs a write |
| --- | --- | --- |
| The cache of large values remembers absent keys | Look-ups in RocksDB: 174 to 88. They had been a fifth of a row of reruns | 0.9 |
| An open record file merges its new owners in, where each statement had sorted all again | 82 to 17 | 0.6 |

Neither was timed by itself on whole nodes.

Leads that are left, each worth 1 to 3% of such a follower:

- A large value is copied four times on its way into RocksDB's write buffer.
- The table writer's checksum is plain Java that reads byte by byte, and takes as long as a failed try of LZ4.
- A rerun scans and fingerprints its arguments again, which is 7% of the row.
- Packing proposals is 13% of a far follower's executors.
- The leader keeps no record of what a follower's run has read, so it fetches a loser's quiet keys cold.

## Against 0.4.0, on whole nodes

These are single runs in turn on a quiet 32-core machine, of 8 to 10 s after 20 s of warm-up, at `50ed2029`. No capacity was searched for. None found a violation.

| Run | Release and rate | Excess p50; p99, ms | The stand-ins' p99 | µs on the leader; the follower |
| --- | --- | --- | --- | --- |
| `rig --vary --seed 165803947` | 0.4.0 at 40,000 | 13.7; 79 | 89 | 54; 53 |
| | Now, at 54,000 | 10.3; 88 | 108, so it just failed | 48; 46 |
| `rig --full` | 0.4.0 at 80,000 | It did not finish within the 75 s allowed | | |
| | Now, at 130,000 | 39; 569, and events 340 at p99 | 122 | 25; 36 |
| `contended --seed 5533` at 20,000 | 0.4.0 | 9.2; 27 | | 89; 96 |
| | Now | 9.1; 36 | | **99; 105** |

**None of these meets its aim,** which was 1.5 times the capacity, and 0.8 times the processor time under `contended`.

- **`--vary`** gains about 1.3 times on that seed. The follower was only half busy, and the `commit` stage still had a p99 of 98 ms over its 54. So the lossy links still end it, and no longer the cores in a pulse.
- **`--full`** had the follower 90% busy. `feed` took 3.6 µs, `tail` 0.7, `archive` 0.8, and the collector 2.4 against the leader's 0.6. I had guessed 0.4 for the collector. The tail keeps a dozen objects for each event through 16 spans, so letting spans go once all readers have passed them is the first thing to try.
- **`contended` has become dearer** at this rate. The leader's packer went from 2.2 to 11.1 µs, and spared `core` only 2.7. The follower's client port went from 20.5 to 23.1, and its compiler from 11 to 14.

## Later, with files of values and a cheaper write path

These are single pairs in turn on a 32-core machine, with seven nodes and 50,000 accounts. Its host withheld 1 to 17% of the processors' time, and in the second pair more from 0.4.0, so these ratios flatter. No run found a violation.

| Run | Commit | 0.4.0 | Now | Ratio |
| --- | --- | --- | --- | --- |
| `bulk`, a second | With files of values alone | 179,000 | 248,000 | 1.39 |
| | `8376b2a1` | 156,000 | 214,000 | 1.37 |
| `contended --seed 5533` at 20,000: µs on the leader; the busiest follower | With files of values alone | 125; 117 | 114; 113 | 0.92; 0.97 |
| | `8376b2a1` | 121; 117 | 99; 98 | 0.82; 0.84 |

**Both still miss their aims,** of 1.5 and 0.8.

- **`bulk` is bound by the machine.** Seven nodes at 12.6 µs and the driver at 10 keep 25 of the 32 processors busy. Most of that is what every replica does: the drain 2.2, `core` 2.6 to 3.6, flushes 0.9, the index 1.0, the tree 0.6 and the compiler 1.7. In a profile of one node, no method of the executors had over 6% by itself.
- **`contended` was not found dearer again.** Its busiest follower spends 23 µs in the client port, 16 in `core`, 13 in the compiler, 12 in executors, 9 in readers and 6 in flushes. Between the earlier figures of both releases, the client port and the compiler had made most of the difference. That seed has 1,924 connections, so the port pays for each message.
- **Leads there:** a scan of an index opens a cursor in each of up to 64 layers, which is a tenth of the readers' time. Look-ups in RocksDB are 8% of the executors'.
- **An operator's calls** took 81 µs against a member's 75, and 368 MB against 312, on one node at 20,000 a second in one pair on a busy machine. Flushing and compacting the audit trail are 5 of those µs.

Two new seeds of `--vary`, 91731 and 40277, were profiled on one node at 9,000 a second, and no capacity was searched for. Neither shows one gap that is worth more than about 2% of the node.
A quarter of the executors' time reads rows, of which RocksDB has 6 and 9 points. Two fifths of the readers' time scans indexes, half of that in RocksDB's iterators, and a third makes statements.
