# The archive

**Decided:** any node may write chunks of the committed log, which may overlap, and each node trims its log only as far as it, or a node other than the writer, has read the archive back.
**Still holds:** yes, but for the receipt and the wait of 3 s.
**Superseded by:** [Whose an archive is](archive-identity.md), in those two parts.

## The problem

A backup is a point, hours old at 400 GB, and nothing could ever leave the disks. We wanted one thing that serves restores to any ID, old feeds and retired
records, and that can fail in any way without touching a commit.

## Who cuts a chunk, and where

| Option | Verdict |
| --- | --- |
| Marks in the log, so that all nodes cut alike | The leader would take part, and an idle cluster would write marks in order to close its last chunk |
| Name a chunk by its start, and let a conditional put pick the winner | It needs `If-None-Match`, which not every S3 server honours, and finding the chunk that holds an ID needs a backward listing, which S3 lacks |
| **Name it by its end and start, and allow overlap** | Chosen. Committed entries are the same everywhere, so a race costs one duplicate. One forward listing finds any ID |

With overlap there is nothing to elect. The node that wrote the last chunk writes the next, and the others wait their turn. If the "shared" folder is in fact local to
each machine, every node simply makes a whole archive of its own.

## Who checks it

At first every node downloaded every chunk, so that none deleted its log on another's word. By arithmetic that is about 7 TB a day at 40,000 a second.

| Option | Verdict |
| --- | --- |
| Read only each chunk's header | It says nothing about the rest of the object |
| Trust the writer's own read | On a mounted folder that may come from its page cache |
| **A receipt from a node that did not write** | Chosen. Two or three nodes download, and the leader is not among them |

A node reads for itself if no receipt comes within its turn, if `archive sync` is waiting, and wherever it has had reason to doubt the archive. My first version lost data in 5 of 2,500 seeds of `ArchiveTest`, and the 40 that always run did not show it. A node wrote a chunk again over a good one, that write was damaged, and it then
took the older receipt in place of reading it back. Now it takes none for anything that it has tried to write, nor after a start until it has read to the archive's end. One later seed still
failed, because a read flipped back the very bit that a write had flipped.

## Restores of restores

The first design stored each incarnation's parent in the archive. It is not needed: the term history in any chunk names the whole line of descent, and a term says which
incarnation wrote it. So a restore and an old feed are the same reader, given a term history. It cuts an entry where an earlier restore cut it.

## What the seeded test found

`ArchiveTest` runs three archivers on simulated disks, with forks, restarts, and a store that fails or flips a bit in 5% of requests. It then restores random IDs across three incarnations.

- **A repair destroyed a good chunk** (one seed in 600). A read was damaged in transit, the node wrote the chunk again, that write was damaged too, and the log was then
  trimmed. Now a node steps back before it writes, so it keeps the log until it has read the repair.
- **A foreign name stopped a follower.** It claimed a range beyond the log, and the follower waited to get there. A name now counts only once its object has been opened.
- The scrub took an overlap for a hole.

`RestoreTest` runs the same archiver on the simulator's real replicas, under its usual faults. In one seed of 200, **a node that had just installed a checkpoint wrote from its own log's start,
and left a hole** before it. It now waits 30 s for the others, who still have that part. A hole can remain only if they all lose it meanwhile (one seed of 2,500, with two lost disks in two seconds), and a copy of the state then bridges it.
In one seed of 1,500, such a node also **called the archive whole by the names of chunks that nobody had read back yet.** It now reads the last few before its own log.
In one of 2,500, **the archive stopped the cluster.** The leader's log had a flipped bit in a part not yet archived, so it was never trimmed, and followers that needed it never got a checkpoint. Damage now overrides the archive's hold.

## A cluster that is behind its archive

If all disks are rolled back together, consensus cannot tell. Refusing votes to a log that ends before the archive does would be safe, but misses a single node and an archive that
answers late. So the rule is on serving: a node says nothing until its committed history contains the archive's last ID. Waiting for the archive at every start would let its
outage stop the cluster, so that wait is 3 s. That leaves a window, which the manual states.

## Copies of the state

They are the engine's files, not rows. That carries every kind of data without knowing it, and costs no scan. Pieces are named by content, so resuming and sharing between copies are one mechanism.
They are kept for each node apart: replicas' files never match anyway, and then no node can delete a piece that another is about to rely on.

The first long run copied 4.1 GB to SeaweedFS in 280 s, hardly faster than the state grew. I blamed the round trips of sending one piece at a time, and now up to eight are under way. It gained nothing
there: every thread then waited for the server, which shared a saturated machine with the load's driver. It stays for buckets that are far away and wide, where I could not measure it.

## Retired rows

A record's key holds its transaction's number, so a get costs one chunk. The archive has no index by owner, so one owner's scan reads all the log that it spans. A scan over
several owners would have to read all of it for every page, and stays `TOO_OLD`. So do procedures: they run on the executors, and the archive must never hold those. An index beside each chunk would cure both.

## Cost

One run of `demo --nodes 3 --rate 10000` for 50 s into a folder, on a busy machine, so only a hint. The archive's threads took 5.4% of one node's CPU time, presumably the writer's, and about 3% of each other's, warm-up included.
The archive took 194 MB for a log of 199 MB. Restoring 525,000 transactions took 13 s. In a second, shorter run, the restored cluster passed the full audit and had the old replicas' digest at the restored ID.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [archive.md](../docs/archive.md), "How it is written":

- One node, preferably a follower, writes the log in chunks of 8 MiB; if it stops, the next takes over in 3 s, or with nothing to write, 10 s after `delay`. The writer and one or two others read each chunk back, and each then stores a signed *head*: the last ID and the log's hash there. The other nodes go by those heads, and a restore sees from them whether the log's end is missing. No node trims its log before then, whatever `log_disk` says. The writer also copies its state's new files daily, or once the log since the last copy is larger than that copy, if all match their checksums. It does not read a file that its last copy had. Of the pieces that a copy shares with the last, it reads back 64 MiB or a thirtieth, whichever is more, and sends any that is damaged again. The retention deletes only behind a copy that it has just read whole, and by a time that the clocks have supported for a [period](../docs/internals/storage.md#periods).
- A copy only names the finished [files of the record](../docs/internals/storage.md#the-record), and a restore makes them again from their log, several at once. That log is checked like the copy's own pieces. Where it is missing or damaged, or the retention is about to delete it, the file is stored in its place.
