# Only an administrator founds a cluster, on named disks

**Decided:** an empty data folder gets a random ID and waits. An order that names those IDs founds the cluster, and its hash is the history ID.
**Still holds:** yes.

## The problem

In 0.2.0 a node guessed from files whether it might found its cluster. [A permit](lost-disks.md) lay beside its configuration, and a permit can be copied.
Each way to misuse a copy got its own patch: an expiry after 14 days, a tie to restored data, a note beside the logbooks, and three commands that emptied the copies.
Three cases were still open, each with a test that was expected to fail:

- [Reinstalled machines founded an empty cluster.](bugs/copied-founding-permits.md)
- [So did a copy of a node's files, when the original had been restored into.](bugs/restore-on-the-wrong-machine.md)
- [A restore that was redone on another node waited for ever.](bugs/restore-redone-on-another-node.md)

The cause is the same. Whatever `init` writes exists before the disks do, so it fits any disk.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
| --- | --- |
| A shorter expiry | It narrows the window, and a deployment script that runs twice is inside any window |
| A flag on `start` | It stays in the service's unit, and then founds at every reinstallation |
| The archive decides | Not every cluster has one, and an empty mount looks like a new archive |
| A command that founds on whatever is empty | A script that runs twice founds twice |
| A command that names the disks, and that the folder remembers | Kept. A replay fails at the node, and a second run fails at the folder or the archive |

## Choices within it

- **The order has no date and no nonce.** The same disks give the same history ID, so two administrators, or a command that was interrupted, agree.
- **The first entry does have a nonce.** Images that were taken between the order and the first start found the same history ID again. Their hashes differ, so a signed head shows the fork.
- **Every node checks, then the folder pins, then the nodes store.** A refusal changes nothing, and no node can hold an order that the folder has forgotten.
  When the cluster serves, the folder drops the order and keeps its hash, so it cannot give the order to old images of the same disks.
- **A node only stores the order, and opens its storage again.** So the one start decision takes up every order, from `found`, `init` or the simulator.
- **Taking it up makes the disk intact.** That removed `DiskState.NEW` and the roll call's exception for it. The order is then marked as used, so it does not vouch for the disk again if the log is deleted.
- **A copy gets a new ID,** by a birth mark beside the label. Otherwise `cp -r` of a loopback cluster's folder would be the permit again.
- **On loopback, `init` and `restore` write the order themselves,** unsigned, since whoever can write a data folder needs no signature. `restore` first voids the old order everywhere, so a failed restore leaves nothing that founds an empty cluster.
- **`status` pins the history** in a folder that has none, such as one of 0.2.0 or an early copy.

## What it does not prevent

An early copy of the folder, fresh machines, no archive in reach and a script that runs `found` make another history.
No evidence of the first is then left on that side. `status` from the real folder fails, and so does every client that has kept a head of the first.

## Tests

The simulator gives the cluster's one order to every new disk, as a careless script would. Its fault `REINSTALL_ALL` replaces every machine for a few seconds, and then puts the old disks back.
The planted bug `order-fits-any-disk` drops the comparison of IDs, and fails 2 of the first 31 seeds.
`FoundIT` runs each node from a copy of its folder, as on several machines.

## Cost

One command in each set-up script for several machines, and one reopening of each node's empty storage. Nothing on the write path.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [operations.md](../docs/operations.md), "Found it":

- `tidemark found` signs an order that names each node's disk. The order's hash is the *history ID*, which the cluster's folder, the archive and clients remember.

From [consensus.md](../docs/internals/consensus.md), "Founding":

Each data folder has a random *disk ID*, which is drawn again when the folder is emptied or copied. An administrator's
[*founding order*](../docs/operations.md#found-it) names the cluster and every member's disk. After a restore it also names the restored disk, where its log ends, and the parent history.

A node takes an order up once, and only if the order describes its disk exactly and no witness or logbook shows that the node has run. Its disk is then intact,
while every other empty disk is lost. The cluster starts by roll call, so all its members must be up once. The first entry carries the order's hash as the history ID.
Without an order, no node writes a first entry, even under `recover`. Nodes restored at different points ignore each other.
