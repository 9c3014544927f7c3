# Jars and addresses in the state

**Decided:** jars and the changes of members' addresses are ordinary rows. For one and the same machine, `node.toml` still wins.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

The log named things that were not replicated with it. A restored cluster had an active version that no node held, and every change of members ended with copying a file to each machine.

## Jars

| Option | Outcome |
| --- | --- |
| Nodes fetch jars from each other | A backup and the archive would each need a second mechanism, with its own checks and repairs |
| One row for a jar | A value is at most 1 MiB, and one large entry would hold up the payments behind it |
| Pieces of 256 KiB, numbered under the jar's hash | A wrong upload could overwrite a piece of a jar that is in use |
| Pieces under their own hashes, and a last transaction that checks the whole | Chosen |

The leader stores listed jars too, so a cluster that never uses `app deploy` also gets them into its backups.

The old rule was that an application stops when all voters list no jar for it. An operator who moves to `app deploy` and then tidies `node.toml` would have stopped it. Listing none now leaves a deployed version alone.

The first check joined a jar in memory, and copied it as it grew. With a jar of 40 MB and heaps of 600 MB, the call took 1.3 s, and an election followed two seconds later. It now hashes piece by piece. The same deployment to four nodes on a busy machine then took 12 s in place of 32, with no election. Those are single runs under different loads. A jar of a few kilobytes took 9 s there, where a plain command took 6 to 8.

## Addresses

| Option | Outcome |
| --- | --- |
| In the log's list of members | Consensus would carry what it never uses, and `recover` must be able to change addresses when nothing can be committed |
| A row that replaces the file's list | A restored cluster would dial its parent's machines. A node could no longer have its own route to a peer, as the link emulator needs |
| A row of changes, which counts only for a later generation than the file has | Chosen |

Reading the row from the state is not enough. A node that was down while the present leader joined refuses that leader's connection, and so never gets the entry that names it. Nodes therefore tell each other the row every two seconds, and keep a copy outside the state. `NoFilesCopiedIT` has that case.

A node on an empty disk still knows only its file. If no peer in that file is left, it needs a new one.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [operations.md](../docs/operations.md), "Change the machines":

- Where a node's `node.toml` and the cluster give one machine different addresses, the file wins. A restored cluster goes by its files alone.
