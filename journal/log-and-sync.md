# The log and its syncs

**Decided:** a record of the log is never overwritten, and segments bypass the page cache.
**Still holds:** yes.
**Superseded by:** nothing.

**Problem.** The log is the only write-ahead log, a sync of it lies on every commit's path, and its
tail is rewritten after elections. It has to be right after a power cut at any instruction.

## Truncation starts a new segment

Cutting a file and writing over the cut takes several steps, and a crash between them can leave new
records followed by old ones that still pass their checksums. Here nothing is overwritten: a segment
ends where the next one starts, so a truncation is one rename. A reset to a checkpoint and a restart
of the node are the same operation. It costs two syncs, once for each election.

The core thread never waits for the writer. It takes the writer's last report and lowers it to any
truncation that the writer has not reached, so a sync of entries that were cut meanwhile counts for
nothing.

## Torn tail or damage

Both are a record that does not check. Each record therefore says how much of its file had been
synced when it was written; if a later one says that the bad bytes had been, it is damage. A mark in
the file's header would say the same, at the price of a second write for every sync. Neither can
judge the very last write. The witness covers that, and without one the node is unconfirmed anyway.

## What a sync costs

Writes of 48 KB, each followed by `fdatasync`, 3,000 in a row on ext4 on a shared virtual disk; two
runs of each. "Busy" adds a neighbour that writes about 120 MB/s and syncs every 64 MiB.

| File | p50 ms | p99.9, quiet | p99.9, busy | Thread CPU, µs a sync |
| --- | --- | --- | --- | --- |
| Growing | 0.38-0.54 | 1.8-2.0 | 8.0-15.6 | 159-231 |
| **Reused** | 0.17-0.24 | 0.6-1.1 | 0.8-1.8 | 65-89 |
| Growing, direct I/O | 0.24-0.45 | 0.6-2.8 | 0.7-4.6 | 94-172 |
| Reused, direct I/O | 0.13-0.20 | 0.6-0.8 | 0.4-1.4 | 44-67 |

A growing file changes metadata, so its sync waits for the file system's journal, and for the
neighbour's data with it. Trimmed segments are therefore reused. Until the log first reaches its
retention, the next file is filled with zeros, which doubles the bytes written then and
so [has a limit](#zeros-under-bench-kv).

Direct I/O would save another 25 µs a sync on reused files, and keep the log out of the page cache.
It was left out at first, because the feed and lagging followers read the tail through that cache
while it is being written, and Linux does not promise that the two stay coherent.

That undervalued it. On separate virtual machines, 60% of the log writer's time went to the kernel's
first touch of fresh cache pages, and each such fault stalled a sync. Since `574f855` the writer and
the readers all use direct I/O, so there is no cache to disagree with.

## How it is checked

`CrashPropertyTest` runs 1,500 random histories of 300 operations on a simulated disk that fills,
fails at any operation, and at a power cut keeps any subset of unsynced 32-byte sectors and any
prefix of unsynced renames. After each restart the log must equal a state no older than the last one
reported durable. `DamageTest` flips bits and writes garbage.

Two rules came from reading the code rather than from these tests:

- A killed process leaves unsynced records readable, so a start syncs what it finds before it calls
  it durable.
- If the segment that truncated some entries is itself lost, they reappear in the one before it with
  good checksums. Readers therefore check each record's term against the term history.

## Zeros under `bench kv`

Seven nodes were offered 30,000 calls a second on one quiet 32-core machine, three times in turn with 0.2.0. Its one disk was always busy, and took 410 to 800 MB a second.

| | 0.2.0 | `9ae920b5` |
| --- | --- | --- |
| Committed a second | 12,841; 13,778; 14,653 | 19,721; 12,018; 11,843 |
| The logs, MB a second in a sample of 10 s | 226; 210; 207 | 274; 196; 202 |
| Flushes of values and history | 298; 179; 180 | 383; 204; 136 |
| Zeros for the next segments | None | 118; 59; 55 |

So filling a spare took an eighth of a disk that was the limit. A spare saves a fixed time for each sync, and is now left out when syncs average 128 KiB or more (`196c961b`). That change was not timed by itself.
It can at best bring the bytes level with those of 0.2.0. To write a third less, history would have to point into the log in place of copying each old value.
