# Reading the whole state in pieces

**Decided:** digests and backups cut the state by key into pieces, which several threads read ahead of the one that hashes. An export makes its JSON on all cores. No format or hash changes.
**Still holds:** yes. Each is about twice as fast, where the aim was three times. [Index builds](index-builds.md) have their own page.

## The problem

One thread read the whole state, at about 1.5 million rows a second. On 300 million keys `compare` took minutes, and a backup of the design's 400 GB would take over an hour.

## Options

| Option | Verdict |
| --- | --- |
| A hash that does not depend on order, such as a sum of the rows' hashes | It would scale without limit. But nodes of 0.2.0 must agree with new ones during an upgrade, and a backup's end has the old hash |
| Eight large ranges, one for each thread | The output is one ordered stream, so seven of the eight would have to be held in memory |
| Cut at the ends of the engine's files | A file of 64 MB can hold 500 MB of rows, which is too much to hold |
| **Small pieces, cut by the engine's estimates of size** | Chosen. A search by halves over the keys reads only the files' indexes |

An estimate knows nothing of rows in memory, or of values in files of their own. So each piece teaches the next how many bytes to expect, and one that passes 4 MB stops.
The caller reads a piece itself if no thread has begun it, so a busy pool cannot stop a backup.

## Figures

One node and the command shared 8 cores of an AMD EPYC virtual machine. The state had 400,000 accounts and 3 million payments: 7.6 million keys, and 1.04 GB as a backup.
Times are those of the whole command, its start included. The old build ran after the new, on the same folder, and not alternately.

| Seconds | Before | After |
| --- | --- | --- |
| `compare`, with the same digest | 5.7, 5.6, 5.3 | 3.1, 2.7, 2.7 |
| `backup` | 9.5, 8.1, 8.7 | 4.8, 4.4, 4.6 |
| `export`, 2.7 GB, one run | 16.6 | 8.8 |

We guessed that `compare` lost its time in tiny first pieces, and made those 24 times larger. It then took 3.1, 2.9 and 2.7 s under a profiler, so that was wrong.

## At 300 million keys

Seven machines took five minutes to compare 100 million accounts, where the figures above promise two. We first suspected the large tables. On one node with three cores, balances and accounts took 0.45 µs a key, as on small data.
The third 100 million took three times as long a key, on one core. They are the record's rows of the opening balances, which a load's own check hashes, as `compare --rows` does. That is the likely cause, though those machines were not profiled at that stage.

- They are read in key order, with one system call for each.
- One thread read nearly all of them. The estimate of a piece sampled 16 of the 95 files, and an import's files each have other banks. So pieces overflowed, and the hashing thread read their rest itself.

A scan now reads rows that lie close together at once, and the estimate looks at up to 128 files. These are single runs.

| Seconds | Before | After |
| --- | --- | --- |
| 201 million keys outside the record's files | 42 | Not changed |
| 101 million rows of the record | About 145, from the pace of its first 90 s | 21 |

The old and the new node gave the same digest for 4 million of those rows. All 329 million keys later took about 105 s, while the machine ran at half its speed.

A node also hashes the next part while its answer is on its way. Each of about 330 parts had waited for a round trip to the farthest node and for the slowest, which is over 20 s on the reference links. That gain is reckoned, and was not measured.

Releases 0.4.0 and 0.5.0 were then timed in turn, each on one node with its own import of 10 million accounts, on four cores that other work shared. The times include the command's start.

| Seconds | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| `compare` | 6.0, 6.1, 6.2 | 5.9, 6.4, 6.3 |
| The node's processor time | 15.3, 15.4, 15.5 | 15.8, 16.2, 15.3 |
| `compare --rows` | 16.5, 18.3, 14.9 | 14.0, 12.1, 9.7 |
| The node's processor time | 44, 45, 43 | 28, 27, 25 |

**The aim was half of the time, and it is missed.** Without `--rows` nothing has changed on one machine, and 300 million keys would take about a minute. This import has only nine files, so the old estimate's fault does not show.
The profile is flat outside RocksDB's iterator. To halve it, the scanners would have to read and merge the tables in Java, as [compaction once did](own-merges.md).

## What limits it now

- RocksDB's iterator is two fifths of a scan, and the calls into it a fifth. Scattered payments still take a system call each.
- `compare` asks for 32 MiB at a time, so the pipeline fills and empties for every twenty pieces. The hash alone takes 0.55 s, and the reading 6 s of processor time.
- `backup` downloads, syncs and checks the file one after another.
- `export` reads its pages one after another, which takes the node 4.6 s.

What eight reading threads of low priority do to the waits of writes has not been measured.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [backup.md](../docs/backup.md), "Compare replicas":

- `tidemark compare` hashes every replica in parts of 32 MiB, and stops at the first difference. Every 10 s it moves to a newer version, unless you give `--at`, and prints the `--after` with which an interrupted run goes on. A node that does not answer within `--timeout` is reported and left out.
- First each node checks its [files of the record](../docs/internals/storage.md#the-record) against their checksums. Those that have the same hash on every node are then left out of the count and the digest. With `--rows` it hashes their rows instead, which is slower, and gives a digest that another cluster with the same rows shares.
