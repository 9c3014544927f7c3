# Repair from the archive

**Decided:** a node whose state is damaged, and that no peer can help, rebuilds it from the archive and keeps its own log.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

If [every state had lost the same kind of data](bugs/every-state-is-damaged.md), and the logs were trimmed, the nodes waited for ever. A lone node exited.
The only way out was a restore. That takes an operator, makes a new cluster, and loses the commits that were not yet archived, although the nodes' logs still hold them.

Yet nothing was missing. A node trims its log only after the archive has it, so the archive and the log together always reach from a copy of the state to the last commit.

## Options

| Option | Result |
| --- | --- |
| Read more out of the damaged states | Tried for 0.2.0. The prototype built a state that lacked 120 of 300 request IDs. It also cannot help where a row is gone on every node |
| Restore to the archive's end | Not built. That end can lie beyond the node's log, which would then have to be reset, and it replays from the archive what the local disk has |
| Restore exactly to where the node's log begins | Not built. It fails if the archive was added late, or its retention is shorter than the node's log, since every copy is then newer than that point |
| Take the newest sound copy that the node's log reaches, and replay the archive only up to where that log begins | Chosen |

The result goes the same way as a peer's checkpoint: it is staged beside the damaged state, and the node opens its storage again and replays its own log.
The log and the vote never change, so consensus has no new case. The reading is `restore`'s own code.

## Traps

Each was found by reasoning, before the first run.

- **Equal IDs do not show one history.** A cluster that has gone back gives IDs out again. The node carries its own running hash through an archived chunk, and compares it with the chunk's.
- **A restore's mark is in no log, and can add revocations.** A replay from the parent's copy across the mark would let a revoked bank in again. So a restored cluster takes only a copy from after its mark.
- **The node's log may have rotted where the old state had passed it.** Replaying that part would cut the log there, and on a lone node lose all after it. The node reads that part before it gives up the old state.
- **A log that may have lost entries is no base for this.** The damaged state could be the only holder of those commits, so it stays until the log is confirmed.

`ArchivedStateTest` covers the first two. `ArchiveRepairIT` covers the last two.

## What it costs

It needs room for a second state, because the damaged one is never given up for an archive that may yet fail. Peers get 5 s to answer first, so a node that starts long before
its peers may fetch from the archive what they could have given. A lone node whose state cannot be opened no longer exits: it stays up, so that `status` can say why it serves nothing.

`ArchiveRepairIT` runs it on one and three real nodes, with states of about 24 MB. It has not been run on a large state, or against S3.

## What is left

With no archive, and a row gone from every state, nothing can bring the row back. Nodes that cannot open their states stop, keep their files, and say so in `status`.
The first version let a node whose state still opens serve on, and a test on real nodes showed `status` with "Writes possible" beside "CANNOT BE REPAIRED".
But such a state gives no backup, so the restore that must follow would lose each of those writes. Without an archive, such a leader now takes no writes. It still serves the rows
that it can read, so that they can be saved. With an archive that is only out of reach it goes on, as its log keeps every commit until the archive has it.

## One missed answer cost a whole copy

A node that catches up from the archive first asks the leader whether its log has the archive's end. It used to ask once. On a busy machine, a node that had just started asked before its link for calls was up,
gave the archive up, and fetched a peer's whole state. `ArchiveRepairIT` failed on that once. The node now asks up to ten times, half a second apart.
