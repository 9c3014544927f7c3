# The record, apart from the state

**Decided:** appended rows go to segments that are never merged with each other, and leave in whole files when a committed horizon retires their period.
**Still holds:** for periods, retiring and summaries. Segments now hold only rows of 0.2.0, of a restored backup or of an embedded store.
**Superseded by:** [the record's files](record-files.md).

## The problem

Payments are written once and never change, yet release 0.1.0 kept them in a tree sorted by bank. Each
flush overlapped every older file, so compaction rewrote them again and again, and needed as much free
disk as they took. They were never deleted, so a node's disk, its checkpoint and the time to replace
it all grew with the cluster's age.

All timings below come from a busy machine and are only hints.

## Two candidates

`RecordCandidates`, in commit `eeedb1d`, wrote 2 million transfers both ways.

| Candidate | To write one | Disk for one | To list one row of a bank |
| --- | --- | --- | --- |
| **Sorted segments** | 2.2 µs | 224 bytes | 4.5 to 11.5 µs |
| The log itself, with an index by owner | 0.45 to 0.66 µs | 284 bytes | 65 to 69 µs |

The log is cheaper to write, but a bank's rows are spread over nearly all its entries, and each row
costs the unpacking of one. Banks list their payments all day, and the log also holds balances that a
statement does not need. So segments hold what is kept, and the log serves only what is retired.

## Files of our own, or the engine's

The plan was a folder of files for each period. But the engine's checkpoints, checksums, scrubbing
and atomic flush would each have needed a twin. A column family whose keys start with a segment's
number gives the same shape with none of that: a flush is one file that overlaps no other.

It has two prices. A segment ends at a flush, which differs between replicas, so it may hold up to one
flush of the next period, and reads filter by sequence number. And a quiet cluster would make many
tiny files, so flushes of under 32 MiB share a segment.

## What it saves

`bench size`, with half the request IDs random, ran at 60,000 a second for 200 s. An engine of 256 MB
stood in for an old store.

| For each transaction | 0.1.0 | With segments |
| --- | --- | --- |
| Compaction | 4.13 µs | 1.36 µs |
| Flush | 2.72 µs | 3.46 µs |
| Drain | 3.09 µs | 3.03 µs |
| Written to disk | 802 bytes | 383 bytes |

Merges of payments fell from 4,720 MB to none. I had expected the flush to gain too, and it lost. The
second column also pays for checksums of whole files, which I did not measure apart. With 2 GiB the
store was too young to show much: compaction fell from 1.88 to 1.40 µs.

## An hour at 40,000 a second

`bench aging` ran once on three virtual machines of eight cores in one site, with 500,000 accounts, an
archive in SeaweedFS and every retention at one minute. Their disks held no more. The code was db7d08b1
with the parallel copy of the state. It committed 145 million transactions through 37 turnovers, with no
violation.

| | Middle third | Last third | Ratio |
| --- | --- | --- | --- |
| Disk, less undated request IDs | 2,232 MB | 2,260 MB | 1.01 |
| Resident memory | 7,674 MB | 7,888 MB | 1.03 |
| Open files | 1,119 | 1,122 | 1.00 |
| Excess wait, p99 | 233 ms | 285 ms | 1.23 |

The waits are long throughout, since the machines' host was crowded and took up to half a core from each.
Memory had not levelled off: it rose by 600 to 800 MB in the hour. The block cache, then a quarter to a half full,
accounts for half to most of that, and I did not trace the rest. A full audit of all 175 million rows then took
37 s, although the archive had deleted all but the last minutes.

## Reading across owners

Key order across all segments costs a seek in each segment for each owner, and my first digest did
just that. Digests, backups and audits now take 2^22 sequence numbers at a time, each stretch in key
order. The stretches are the same on every replica, though the segments are not.

A scan still walks the list of segments in memory to choose among them.

## Retiring

The [horizon](request-ids.md#who-decides-when) is an ordinary row, so a retirement that is rolled back
has deleted nothing.

## What stays of a period

At first nothing did. A full audit replayed the whole archive, so it took longer every day, and it
failed once the archive had a retention. Now a period needs a *summary* before it can retire: a hash of
its rows, and totals that the application defines. The ledger's are the weighted sums that its audit
already used, so they simply add up.

| Choice | Options | Why |
| --- | --- | --- |
| Who computes it | Every replica as it drains; the leader; **the archive's writer** | The first costs every replica a SHA-256 for each row, and the leader is the busiest node. Sealed rows never change, so any one node can do it later, with no pin |
| From what | The log; **the segments** | An archive that was added later has no log of the earlier periods |
| In which order | By key, as stored; a sum of row hashes; **commit order** | An auditor gets the rows from the feed in commit order, and can check them with no memory. A sum can be forged by someone who adds enough rows. The price is sorting 32 bytes for each row, 2^19 transactions at a time |

On a slow virtual machine at 40,000 a second this took 17% of one core of one follower.

The simulator caught my first version, in which seals and summaries shared one "in flight" flag. A
summary that waited for credit then held up the expiry of request IDs.

## Names that must stay taken for a while

A closed hold's name was a row of the state for good: 17 GB a day, which also pushed balances out of
the hot cache. It needs to last only as long as a late capture can.

| Option | Judgement, by reasoning |
| --- | --- |
| The leader sweeps old rows | One more delete, undo record and tombstone for each hold, on every replica |
| Store them among the dated request IDs | A look-up does not know the date. And files that no longer ascend must be rewritten |
| A new table layout that expires | Scans, feeds, history and export would each need a meaning for it |
| **`remember` and `remembers`, under a generation number** | Chosen. A look-up tries two generations, and the third-newest leaves in whole files |

The generation is a setting, so reading it is free, and its change reruns what is in flight once a day.
Between one and two retentions are kept. At 4,800 holds a second and a retention of two minutes they took
19 MB, which is 17 to 33 bytes for each.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [archive.md](../docs/archive.md), "Periods":

- The writer reads each sealed [period](../docs/internals/storage.md#periods) once, and commits its *summary* to `sys.summaries`: a hash of its record, and the totals that applications make of it. Only then can the period be retired, and a writer that lacks an application's active version waits until it has it. Summaries stay for good, so `ledger audit --full` needs no archive.
- Periods retire in order, and only once the leader has just read their log back from the archive. Where that is damaged or missing, as in an archive that was added late or begun from a backup, the leader first stores the rows themselves.
- Under a `retention`, the age of retired rows counts from when they were archived, by the nodes' clocks, if their dates are earlier. The node that deletes them must also have run for that long since, so a stop or a new node delays it. A cluster that has taken the archive over deletes its parent's objects once a node has seen them there, unchanged, for that long.

From [storage.md](../docs/internals/storage.md), "Periods":

Once an hour, or twelve times in `budget.request_retention` if that is shorter, the leader *seals* the
open period, unless it is empty. That adds a row to `sys.periods` and moves the *horizon* in `sys.horizon`,
which says which dated request IDs may be forgotten and which periods are *retired*. Replicas delete by
the committed horizon alone, once their history has passed it, so they agree whatever their own clocks and settings.

A period is retired only once the [archive](../docs/archive.md#periods) has given back its rows and all before them, and never within the request
retention. It then goes when it is older than `budget.record_retention`, or sooner while the leader's free disk is under a quarter of the whole, or under 1.25 times its state. So the disk stops growing while it still has room for merges and a second state. With no archive nothing is retired, nor ever are rows that 0.1.0 wrote.
A resend from a retired period whose result had over 32 bytes gets `REQUEST_EXPIRED`, naming its ID.

Periods and history go by [the clocks' time](../docs/time.md), which one wrong clock cannot move. Even a jump of all clocks retires
nothing early, unless it lasts for a period.
