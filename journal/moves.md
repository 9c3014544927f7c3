# What a move of the archive copies, and which places it closes

## The problem

An independent tester (a model) found six ways in which `archive move` of 0.3.0 lost commits, revived a replaced cluster, or left the wrong place open to a restore. The command guessed which commits had been given up. It also took "the place that I copy from" to be the same as "the place that the cluster leaves".

## The rules

**A move judges no commit.** It copies every object and record, so whatever would have stopped the nodes or steered a restore in the old place does so in the new. `--lost` gives up retired rows and restores to the past. It does not give up commits or undo a take-over, so it refuses where it can see that it might.

**A move closes every place that the cluster was given, and no other.** Those are the nodes' URLs, the folder's, and all to which `left` records lead from them.

## Telling a mirror from a place that was left

`--from` may name either. A mirror must stay fit for a restore, and a place that was left must not. These options were weighed by reasoning, and only the last was built.

| Option | Outcome |
| --- | --- |
| Mark every source, as 0.3.0 did | It spoils a mirror, and fails on one that is read-only |
| Mark only the URLs of the nodes and the folder | A place that was out of reach at `--lost`, and is fetched from later, stays open |
| Go by the `arriving` records | No move copies them, and every mirroring tool does. So a source that has all of the new place's is its mirror |

One case stays in doubt: an emptied place is filled again from its mirror, which looks just like a move. The mirror is marked then, as a refusal is safer than a stale restore. The mark has the same value as the move's `arriving` record, and counts for nothing beside it. So the next run of the mirroring tool opens the mirror again.

## Whether `--lost` would drop commits

The command could compare the old place's end with the cluster. An ID's status is not enough for that, as both sides of a fork may have issued the ID, and a cluster that waits for its archive answers no such question. The nodes already compare by hash, so the command asks only whether they have done so.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [archive.md](../docs/archive.md), "Move, add or replace it":

- A move copies every object that the new place lacks or has damaged, and reads each copy back. A folder that cannot be listed fails the move. It then marks the old place as moved, and so any other that the folder, a node or an earlier move names. A restore to the end of the old place names the new one. Last it copies the rest, makes the new identity, and writes the URL into each `node.toml`. Once the old place is marked, a move can be run again even if every node is lost, and the new place then restores.
- `--from` only reads a mirror of the present archive. If it fills an empty place from a mirror, it marks that mirror as moved until you next bring it up to date.
- `--lost` marks the old place as moved if it can reach it. It refuses if it can read that place while no node can, or while a node has stopped, because the place may hold commits that the cluster lacks. A cluster that was taken over cannot move its archive at all. A rehearsal that moves gets a copy, and leaves its parent's archive as it is.
