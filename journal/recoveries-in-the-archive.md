# Recoveries in the archive

**Decided:** each recovery goes on in a new numbered folder of the archive, as a restore does.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Chunks are named by sequence numbers, and a recovery uses those again. So a cluster that gave up archived commits [archived nothing more](bugs/restore-gives-what-a-recovery-gave-up.md), a [leader that was given up](bugs/given-up-leader-archives.md) could bring that about afterwards, and the way out by a move [could keep the wrong side](bugs/move-keeps-the-wrong-side.md).

## The options

Only the last was built. The verdicts on the others are reasoned.

| Option | Verdict |
| --- | --- |
| Record the recovery, and have restores refuse | Nothing is silent, but the cluster still has no archive |
| Delete or overwrite what was given up | A bucket may allow neither, and a frozen node can write after the deletion |
| Put the epoch into each object's name | Every listing of chunks, heads and copies would have to filter, and nodes of 0.3.0 could read none |
| **A new folder, numbered by the recovery's first term** | Chosen. Readers already look for a term in the newest folder at or below it. The earlier epoch cannot write there, so there is no race to win |

## Where the new part begins

The first guess was the recovery's first entry. That is too late for two reasons. The old part may end before it, or inside a chunk that has entries of both sides. And machines that were set back issue the same IDs again, so not even the terms show where the histories part.
So a node walks back to the last chunk whose hash its own log has, and the record names that place. Earlier parts count only up to there, for log and for copies of the state.

Beginning at the start of the nodes' logs would have needed no such record. But new commits would have waited behind gigabytes that the archive already had.

## During an upgrade

While a node of 0.3.0 may run, a recovery begins a part only if the archive holds commits that it gave up. [Beginning one every time lost commits](bugs/recovery-in-an-upgrade-splits-the-archive.md).

## Cost

Every recovery, even one that loses nothing, is followed by a whole copy of the state, with the record's files. Until that is stored, `archive sync` waits and nothing retires. A restore works from the first chunk on, with the earlier part's copy.
What was given up stays until the retention deletes the earlier part.

## How it is tested

`ArchiveChainsTest` draws chains of 25 backups, rehearsals, take-overs, recoveries, forks, pauses and moves, and lets replaced clusters wake. After each step it restores to the end, and to every commit within the retention by its ID and by its time. `-Dchains=N` sets the number of seeds.
Its first runs found two mistakes in its own model and none in the product. One was that a rehearsal can always take over. That is refused once a recovery of its parent has passed its number.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [archive.md](../docs/archive.md), "Whose it is":

- After `recover` or `failover`, the cluster goes on archiving by itself, in a new folder of the archive. It first makes a new copy of the state there, and `archive sync` waits for that. A restore to the end or to a time follows the history that was kept, whatever a node that was given up still writes.
