# Checkpoint transfer and restore

**Decided:** a lagging replica pulls the engine's files, while every member keeps the log after them.
**Still holds:** for catching up.
**Superseded by:** [what a restore keeps](restore.md), for restores.

**Problem.** A replica whose missing entries have been trimmed needs the whole state, which is 400 GB
at the design size, while 40,000 transactions a second go on arriving. The known failure is a loop:
by the time the copy is done, the log after it has been trimmed too.

## Choices

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| What travels | The engine's own files, from a hard-linked checkpoint | Rows | The receiver does no sorting or compaction, and gets the history too |
| Who drives | The receiver pulls, eight 1 MiB chunks at a time | The leader pushes | Flow control, resuming and the choice of source all fall to the one node that knows what it has |
| Source | Own region, then a follower, then the nearest | The leader | The leader's egress is the cluster's limit. Any engine holds only committed state, so any will do |
| Who keeps the log | Every member, on a one-minute lease that only progress renews | The source | The log comes from whoever leads at the end. A stuck receiver must not fill six disks |
| Resuming | By whole files, also across a restart of the receiver | By bytes | A file is either absent or whole and synced, so there is no progress record to get wrong |

The engine and the log cannot be replaced in one atomic step. The checkpoint's log position is
therefore saved first. A start that finds the engine at that position, and a log that does not fit
it, finishes the job by resetting the log.

## What went wrong

- **Backups were first built on this format** and dropped before they were committed, for the
  store's stream of rows. That one is independent of RocksDB's files, can take any version, and ends
  with the digest that replicas are compared by.
- **That stream did not name its cluster.** Restoring it onto one emptied node of the same cluster
  would have given that node the highest term and so the "most advanced" log. It names it now, and
  `restore` refuses.
- **The first term of a restored cluster was the time of the restore.** Two nodes restored a second
  apart would have held different committed histories. It is now the time at which the new
  cluster's authority was made, which all nodes share.
- **The first test of catch-up on real processes never fetched a checkpoint.** Every node had
  trimmed its disk, but the leader still had all entries in its 64 MiB cache. The test now writes
  past both, and asserts that exactly one checkpoint was installed.
- **A damaged old segment cost the reader's whole state.** A leader that met it while serving a
  follower set its data aside, and had it not, the follower's hold would have kept the segment for
  ever. Holds now yield to damage, and the follower gets a checkpoint.

## Not shown

The largest transfer tested is tens of megabytes (`StateTransferIT`). At the limit of 128 MiB/s,
400 GB would take about 50 minutes, and at 40,000 transactions a second and 576 B each, every member
would hold about 70 GB of log meanwhile. Both figures are arithmetic, not measurements.

## Second round: making a copy hard to lose

At 400 GB a copy takes most of an hour, and reading the code found four ways to lose it. None was measured at that size.

| Way | Change |
| --- | --- |
| A pause of a minute dropped the checkpoint, and the next had another ID, so the copy began from nothing | Files are kept by name, size and checksum. Cold files outlive many checkpoints, so a new one shares most of them |
| The holds ended at the install, and only the leader then kept the backlog | The receiver goes on holding until it has caught up. It renews only when it has moved, so a stuck replica cannot fill the others' disks |
| The log was trimmed under a copy, which then finished uselessly | Consensus already tells the fetcher each new base of the leader's log. It had ignored that during a copy |
| A flipped bit in a filter passed the check, and the old state was deleted | Whole-file checksums from when each file was written, checked in transit. That also ends the second pass over the copy |

Fetching from several sources at once was rejected: replicas flush at random points, so their files never match. The fixed 128 MiB/s is now
320 while the source commits, and nothing otherwise, which is the case after a restore. Eight chunks in flight had capped a 64 ms link at 131 MB/s by arithmetic.

**Pins across an install.** Asking the source to keep the pinned history fails, since the node was cut off and the source has reclaimed it. Delaying the
install would let one auditor keep a voter out. So the old state stays open, as links, until its pins end. The disk already had room for both.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [formats.md](../docs/internals/formats.md), "Checkpoints":

A replica that needs trimmed entries, and [does not replay them from the archive](../docs/internals/storage.md#catching-up), pulls a checkpoint of another's engine, preferring its own region,
then a follower, then the nearest. A node that is committing gives it at a bounded rate, and one with
under 512 MiB free gives none. It fetches no file of the record that it has itself. Every file is verified before anything is replaced.

Members keep the log that the receiver will need, for ten minutes after it last asked. After a longer
pause it takes a new checkpoint, and keeps the files that the two share. It needs room beside its old
state. Without, it reads the checkpoint through once to check it. Then it deletes `damaged/` and, once all other
members are up, its own state. If that would not do, it logs how much is missing, and tries every 30 s.
