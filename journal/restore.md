# What a restore keeps

**Decided:** a restore keeps the old IDs, and the term history records a gap after them. Backups read a snapshot, and comparisons go by parts.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

0.1.0 loaded a backup as a run of new transactions, one for each 512 KiB of rows. Three wrong answers followed, each seen on real nodes:

- A read with `after=1.3`, a payment that was in the backup, said `ROLLED_BACK`. The manual then advises a resend.
- Each loading transaction was a Committed version, so an audit could read half a ledger.
- A backup from a lagging follower lacked Committed writes in 5 of 8 tries, with exit code 0.

## How a gap is recorded

| Option | Why not |
| --- | --- |
| Any jump of 1,000 terms is a gap | It needs no format, but cannot tell a restore from a recovery, and only a restore makes two logs unrelated |
| The incarnation in the term's high bits | IDs of 15 digits, and two more bytes in every stored row |
| **A flag in the sign bits of the term history** | Chosen. Old histories read as before, and it travels wherever they do |

An ID is lost if it sorts between the last kept ID and the first term after the gap. That covers sibling restores too, as long as each
new first term is above all earlier ones. 0.1.0 took the second of `init`, plus 1,000 if the backup was newer, so two restores within
17 minutes could be out of order. It is now the millisecond.

`finalStatus` returns nothing for a lost ID, in place of each caller checking first. A caller that forgets then waits, and never says Invalid.

## Rows or files

A backup of the engine's files would be faster, and would carry any new kind of data for free. But `backup --at` and the digest in
`--check` are documented, and need rows. So backups stay rows, loaded with their own versions straight into the engine's buffers, with no undo
records. The engine's oldest version is then the restored one, which is what removes the half-loaded states.

## No long pin

At 400 GB a backup takes hours, and the history budget lasts 2.3. A backup without `--at` now reads the engine's snapshot at its own
position, which needs no history. A wrong guess on the way: that was not enough to resume one, since asking the view for its request horizon
still checked the history. The test with one second of history found it.

A comparison needs one version on all nodes, so it cannot use their snapshots. Options:

- A sum of row hashes can be split, but changes every digest that 0.1.0 printed.
- Carrying SHA-256's state between parts needs a slower library. Keeping it on the node turns a repeated request into a false difference.
- **Independent parts, each at a recent version.** Chosen. A state under 32 MiB has the digest that it always had.

Hashing a row took the same time at 20 million transactions as at 2 million: 1.0 to 1.1 µs for a payment, under a heap of 400 MB.

A full audit of a month would have held its pin for a day. It now takes sealed periods from their [totals](periods.md#what-stays-of-a-period), and so pins only for the
state and the open period. It moves to another node if its own fails, but starts over if the command is stopped.

## Destroying a cluster under load

The outside check knew nothing of restores. In place of a second checker, it now *cuts* its record: what the old cluster said about anything after the restored point is
dropped, and such writes count as unanswered. All the other promises then judge both clusters as one history.

Seven machines in three regions ran 40,000 transactions a second into SeaweedFS, with one frozen leader on the way. All seven were killed and wiped, and the cluster was restored to an ID
that the check had named 22 s before. It found no violation in 34,445 requests: 2,026 old IDs kept their status, 1,614 were `LOST`, and 493 stretches of the feed came from
the archive. `ledger audit --full` passed. None of the check's own IDs was Invalid in that run, so only `RestoreTest` covers those.

It found two faults, neither a wrong answer:

- **Replay was slower than the cluster had written,** about 35,000 transactions a second. Commands run without the optimising compiler, to start quickly, and `restore` was one of them.
  On another, busy machine, 1.75 million took 19.2 s that way and 11.6 s with it.
- `init --from` kept the machines but not their data folders.

The archive of the [hour-long run](periods.md#an-hour-at-40000-a-second), most of whose periods were retired and deleted, was restored too, with that compiler. Fetching 5 GB of state and
replaying 3.7 million transactions took 172 s on one of those machines, and the full audit passed.

## No migration

Nothing of 0.1.0 is rewritten, so there is no step that could run out of disk or be left half done. The first start only adds empty column families. Killed at 39 moments
25 ms apart, before, during and after that, the frozen state opened each time with the same digest.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [backup.md](../docs/backup.md), "Back up":

- A node keeps its last four interrupted backups for those minutes. A lock on `FILE.partial.lock` keeps a second command off the file for as long as the first one lives. The node reads the first rows again for its signature, but does not send them.

From [backup.md](../docs/backup.md), "What is restored":

- With `--to`: A time counts in the cluster that was the real one then, and goes by transactions' [dates](../docs/time.md). A time before the first transaction or after the last is refused.
- New terms start at the millisecond of the restore, so no ID names two transactions. `restore` refuses if `init` was over a minute ahead of its clock, and `found` refuses if the restore was. Set the wrong clock right, and repeat that step.
