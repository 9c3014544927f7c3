# Long audits on cold data

**Decided:** auditors get more threads while they wait for the disk, nothing that was read ahead is dropped for a newer page, and a long read waits for a slow client. Pacing the pages was built (`1ee2e6a3`) and taken out again: it slowed short audits, and left a whole run's p99 as it was.
**Still holds:** yes.
**Superseded by:** nothing.

**Problem.** On release 0.2.0, eight auditors paged through whole records at pins up to six minutes old, on data six times the nodes' memory.
Five fell over 10 s behind or were refused, while auditors' threads used under one core.

**Method.** No control group was at hand, so nothing below ran under a real memory limit. The data files were dropped from the page cache instead.
The engine's figures are single runs of 4 s on busy cores. They read 1.2 million records of 1.3 KB, loaded in random order into 314 files, at a version
before 200,000 rewrites, with a heap of 700 MiB. Files were dropped after each 200 MB read.

| Cause | How it showed | Change (dca79e92) |
| --- | --- | --- |
| An 8-core node had four auditors' threads, and one identity may use half. They waited for the disk for 60% of their time | Gets: 12 MB/s on two threads, 56 on twelve. Twelve scans: 34 and 155 | The pool measures the share of time that its threads compute or wait for a core, and allows up to eight times as many. On warm data or a busy node it allows no more than before |
| The cache of slices would rather keep a finished scan's slice than admit a new one, and held six large ones | A test: scans read their slices again after 300 short scans had ended | The slice that was used longest ago goes first, and long scans share the room. **Two threads gained nothing from this:** 30 MB/s, against 34 |
| A ninth page that was read ahead pushed out the first, and any went after 5 s | A test: with many scans, pages are read twice | When there is no room, nothing is read ahead |
| With 16 MiB of replies unsent, a session's queued reads were refused | Read in the code; it matches one of the refusals | Long reads queue again, for about 10 s |
| Each record was copied about eight times, mostly into growing arrays of megabytes | The collector took as much time as the auditors | Three copies, all small |

## On a cluster

`bench audit --cold --voters 3 --accounts 400000 --rate 8000 --connections 200 --warm-up 12 --seconds 24 --auditors 36`, with the nodes, the links and the driver
on eight cores, and files dropped twice a second. The changes were measured only together. No audit failed, and no answer was wrong.

| | MB/s from each node, of 50 | Most behind, s | Writes' excess p99 before; during, ms | Auditors; collector, % of a core |
| --- | --- | --- | --- | --- |
| Before | 47.0 to 49.5 | 7.2 | 19; 253 | 35; 35 |
| After | 50.0 | 2.5 | 58; 97 | 27; 15 |

**This is one run of each,** and the second was noisy before its audits began. The aim is that writes' p99 grows by at most a quarter, on seven nodes at
40,000 a second. It grew by more here, and that size was not run.

## From another region

A scan got one page of 2 MiB in a round trip, since each request needs the last page's end. That is at most 33 MB/s over 64 ms, and 16 over 130, whatever the disk could do.
A node now reads three pages ahead for a `pipelined` scan, and each page says where the one after the next is likely to begin. The Java client then has two on their way, and drops the second if it does not follow the first.
Larger pages were not tried: they would hold an event loop for longer, and pass gRPC's default limit of 4 MiB.

These are single runs on three nodes, with 150,000 accounts that fit in memory.

| | Before | After |
| --- | --- | --- |
| One auditor 64 ms away that asks for 70 MB/s, on very busy cores | 14 MB/s | 35 MB/s |
| Eight auditors on 10 quiet cores, beside 3,000 writes a second: the slowest node, of 50 | 48.6 MB/s | 49.9 MB/s |
| In that run, writes' p99 during the audits over that before: wait; excess | 1.18; 2.04 | 1.04; 1.94 |

The first row overstates the gain, since a near auditor also went from 37 to 70 between those runs. No audit failed.
**The excess p99 still doubles,** from 17 to 32 ms, and in a run at 10,000 writes a second it grew 3.4 times. The cause was not traced. Sending a page holds an event loop for about 2 ms, and the same link emulator carries the pages and the writes.
With 300,000 accounts among 180 banks, most scans end within three pages, and a far node gave only 26 MB/s.

## What delays the writes

No memory limit could be set here either. `bench audit --cold` now drops a node's files of large values from the page cache whenever it has read a sixth of them. So the records were cold, and each audited node read 58 to 70 MB/s from the disk. Keys, small rows and the log were not.

All rows are single runs of seven nodes at 40,000 writes a second, with 60 banks, eight auditors and pins that began 3 to 40 s old. No audit failed, and no answer was wrong.

| Where | Audits, s | Slowest node, MB/s of 50 | Writes' excess p99 before; during, ms | Ratio of p99: excess; wait |
| --- | --- | --- | --- | --- |
| One machine of 32 cores, 600,000 accounts | 20 | 49.7 | 20; 28 | 1.40; 1.05 |
| The same, with a heap of 3 GiB in place of 768 MiB | 20 | 49.3 | 14; 32 | 2.35; 1.08 |
| The first, with the pages on an emulator's thread of their own | 80 | 49.9 | 15; 25 | 1.60; 1.04 |
| Seven machines of 8 cores, 1.5 million accounts | 70 | 50.0 | 20; 38 | 1.84; 1.03 |
| The same, with all records in the page cache | 36 | Not noted | 23; 42 | 1.81 |
| Cold again, with paced pages | 54 | 48.3 | 20; 38 | 1.87; 1.07 |

On one machine, seven logs share their disk with the auditors, and the driver carries both pages and links. The separate machines were to show how much of the delay is the nodes' own.

**Wrong guesses.** I suspected the link emulator, the collector and the disk, in that order. Each of them has a row in which it is taken away, and the delay stays.

**Bursts of pages.** The nodes' stage timers showed no growth in `run` or `sequence`. The p99 of `commit` rose from 27 ms to between 31 and 45, and the leader's TCP retransmissions from 4 in six seconds to about 80.
A page of 2 MiB leaves at the full speed of the interface, and the log's entries meet the queue that it builds. `AuditPacing` has the kernel spread an auditor's pages at twice its recent rate, while the cluster is busy.

| On seven machines | No audits | Unpaced | Paced |
| --- | --- | --- | --- |
| The leader's retransmissions in 6 s | 2 to 4 | 42 to 139 | 2 to 17 |
| The p99 wait of banks beside the leader, in each 5 s, ms | 37 to 42 | 43 to 83, with a median of 54 | 40 to 46, with a median of 44; and once 127 |

**The aim of a quarter is met for the wait, and missed for the excess.** In the paced run one stall near the end decided the whole run's p99, and it was not traced. On one machine, the first second or two of the audits also add 20 to 40 ms, warm or cold, which probably is the compiler.

Pacing makes a lone page take up to 65 ms on a busy cluster, and a fast auditor needs a second to reach its speed.
So short audits are slower: scanning the books of 200,000 accounts beside 4,000 writes a second gave 361,000 keys a second, against 498,000 unpaced, and 771,000 against 1,275,000 from a near node. That is one pair of runs of three nodes, side by side on shared cores.
Pacing applies to sessions, and not to HTTPS, unary calls or backups.

## Pins that are many minutes old

The runs above had young pins, unlike the case that failed on 0.2.0. This one, at `04e152d9`, had old ones:

`bench audit --cold --voters 3 --accounts 1500000 --banks 20 --connections 60 --node-heap-mb 384 --node-memory-mb 128 --rate 400 --rewrites 20 --warm-up 10 --seconds 720 --auditors 8 --audit-mb 6 --check-rows 10 --no-digest --seed 5001`

The nodes used G1, with the options that the launcher gives a small machine. The records came to 1,906 MB, which is 15 times `budget.memory`, five times the heap, and 3.7 times both together. Nodes and driver shared two cores.

| Auditors | Age of their pins | Result |
| --- | --- | --- |
| Eight that paged through whole records | 2 to 6 min at first, and 14 to 18 min at the end | None failed, and none was over 1 s behind. Each node gave the 6 MB/s that were asked, and read about 5 MB/s from its disk |
| Three more, one on each node, that summed all books at one version | Over 15 min, which is past `history_retention` | Each read 1,505,479 rows. The books balanced, and every balance equalled that of a reading 13 min earlier |

**No auditor got `TOO_OLD` or a wrong sum,** and the run found no violation in 434,664 commits. The largest node's resident memory stayed between 990 and 1,031 MB during the audits.

**Its limits.** It is one run, at a hundredth of the usual rate of writes and an eighth of the auditors' usual pace. History reached 130 MB, far from `history_disk`.
There was no real memory limit, since `systemd-run` does not work on this machine. The files of large values were dropped from the page cache after each 317 MB read, and keys and small rows stayed cached.

Two things went wrong on the way, and neither was traced:

- For the first minutes, before the eight began, everything ran on one full core. The leader changed twice, and one of the three sums timed out. Its pin lasted, and gave the right sum later.
- A first try had heaps of 256 MiB under ZGC, which the launcher would not choose for so small a machine. Both followers ran out of heap while the accounts were loaded, and stopped.

## What was not done

**The kernel's read-ahead multiplies the disk's work when records are scattered.** A scan is sequential within each of hundreds of files of values.
This machine reads up to 8 MiB ahead in each, which is evicted before it is used.

| MB/s of records; of the disk | With read-ahead | With files advised as random |
| --- | --- | --- |
| Three scans, ample page cache | 433; 302 | 111; 94 |
| Three scans, 200 MB | 122; 825 | 100; 90 |
| Twelve scans, 200 MB | 155; 764 | 160; 158 |

Neither wins. Without read-ahead, backups and digests of cold files would be about four times slower, and a disk with few operations a second would crawl. So it stays.
The cure is to read ahead exactly the values that a slice needs, but RocksDB's Java binding shows neither their places nor keys without their values.
On a disk with little bandwidth, this is the next limit.
